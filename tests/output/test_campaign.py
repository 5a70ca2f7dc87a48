"""Runs a model to its end through many allocations, with --hosts, spares and a disk together.

A seed draws each allocation's faults, and the moments at which they strike.
CAMPAIGN_SEEDS=FIRST-LAST chooses the seeds, and PROGRAM_DIR may name another release."""

import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile

from harness import BIN, LANDFALL, STOPPED, environment_of, main, wait_for
from test_hosts import HostsTest

RANKS, STEPS, SHIFT = 3, 12, 5
IN_THE_JOB = ("join", "restore", "checkpoint", "step", "leave")
AFTER_LEAVING = ("result", "exit")
SURVIVABLE = ("crash", "loss", "shutdown", "lost_connection", "pause")
FATAL = ("time_limit", "killed_command", "blackout")
FAULTY_ALLOCATIONS = 6
LINE = re.compile(r"(?m)^(step|restored|confirmed) (\d+)(.*)$")


def sum_at(step):
    return (sum_at(step - 1) + step) * RANKS if step else 0


def series_to(last):
    return "".join(f"step {step} sum {sum_at(step)}\n" for step in range(1, last + 1))


def other_files():
    """What a rank's other output must be at the end. Its months end at steps 2, 7 and 12."""
    last = series_to(12).removeprefix(series_to(7))
    files = {"log.{}.1": last, "log.{}.2": series_to(7).removeprefix(series_to(2)),
             "placed.{}": "".join(f"{sum_at(step):20}\n" for step in range(1, STEPS + 1))}
    if "HAS_UNIT" in os.environ:
        files["month.{}.1"] = last
    return {name.format(rank): text for name, text in files.items() for rank in range(RANKS)}


class Campaign(HostsTest):
    def find_others(self):
        return {file for kind in ("log", "placed", "month")
                for file in self.folder.glob(f"{kind}.[0-9]*")}

    def signal_all(self, pids, *numbers):
        for number in numbers:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def strike(self, fault, pid, job):
        """Returns a host that it has paused."""
        host = environment_of(pid).get("LANDFALL_MACHINE", "gone")
        if fault == "crash":
            self.signal_all([pid], signal.SIGKILL)
        elif fault in ("loss", "blackout"):
            while pids := self.processes(**({"machine": host} if fault == "loss" else {})):
                self.signal_all(pids, signal.SIGSTOP, signal.SIGKILL)
        elif fault == "shutdown":
            # The launcher first, and the model through it, as a service manager does.
            self.signal_all(self.processes("landfall-keeper", machine=host), signal.SIGTERM)
        elif fault == "lost_connection":
            self.signal_all(self.processes(machine=f"wire-{host}"), signal.SIGKILL)
        elif fault == "pause":
            self.signal_host(host, signal.SIGSTOP)
            return host
        else:
            job.process.send_signal(signal.SIGTERM if fault == "time_limit" else signal.SIGKILL)
        return None

    def allocate(self, disk, plan):
        """Returns the command, and those faults of the plan whose moment came."""
        def set_trap(_, moment, rank):
            (self.folder / f"trap.{moment}.{rank}").touch()

        if plan:
            set_trap(*plan[0])
        job = self.on_hosts(f"--hosts a,b,c,d,e --spare-nodes 2 --max-restarts 9 "
                            f"--checkpoint-dir {disk}", "env", "LANDFALL_JOB=sea",
                            BIN / "campaign_rank")
        struck, seen = [], set()

        def catches():
            return set(self.folder.glob("caught.*")) - seen

        for fault, moment, rank in plan:
            wait_for(lambda: job.process.poll() is not None or catches(),
                     f"the moment '{moment}' of {plan}")
            if not catches():
                break
            caught, = catches()
            seen.add(caught)
            struck.append((fault, moment, rank))
            if fault in SURVIVABLE and len(struck) < len(plan):
                set_trap(*plan[len(struck)])
            replacements = job.text.count(" replaces ")
            paused = self.strike(fault, int(caught.suffix[1:]), job)
            if paused and moment in IN_THE_JOB:
                wait_for(lambda: job.text.count(" replaces ") > replacements, "a spare")
            if paused:
                self.signal_host(paused, signal.SIGCONT)
                caught.unlink()
        job.finish()
        self.await_end_of_all()
        for trap in [*self.folder.glob("trap.*"), *self.folder.glob("caught.*")]:
            trap.unlink()
        return job, struck

    def draw(self, chance, step):
        moments = IN_THE_JOB + (AFTER_LEAVING * 3 if step >= STEPS // SHIFT * SHIFT else ())
        fault = chance.choice(SURVIVABLE + FATAL)
        moment, rank = chance.choice(moments), chance.randrange(RANKS)
        plan = [(fault, moment, rank)]
        if fault in ("crash", "loss") and chance.random() < 0.7:  # Its successor is struck too.
            plan.append((chance.choice(SURVIVABLE + FATAL), chance.choice(moments), rank))
        return plan

    def run_to_the_end(self, seed, disk):
        chance = random.Random(seed)
        printed, kept = set(), 0  # No later restore may go back before step `kept`.
        for count in range(FAULTY_ALLOCATIONS + STEPS // SHIFT + 1):
            plan = self.draw(chance, kept) if count < FAULTY_ALLOCATIONS else []
            left = {file.name: file.read_text() for file in self.folder.glob("series.?")}
            others = self.find_others()
            others_left = [file.read_text() for file in others]
            job, struck = self.allocate(disk, plan)
            print(f"seed {seed}: status {job.finish()} after {struck}", flush=True)
            told = f"\nafter {struck}:\n{job.text}"
            confirmed = kept
            for word, step, total in LINE.findall(job.text):
                step = int(step)
                if word == "step":
                    self.assertEqual(total, f" sum {sum_at(step)}", "a wrong sum" + told)
                    printed.add(step)
                elif word == "restored":
                    self.assertGreaterEqual(step, kept, "a lost checkpoint" + told)
                if word != "step":
                    confirmed = max(confirmed, step)
            self.assertLessEqual(set(range(1, confirmed + 1)), printed, "lost output" + told)
            # A launch sets aside just what an earlier one wrote after their checkpoint.
            for file in self.folder.glob("series.?.*"):
                name, number = file.name.split(".cut-")
                self.assertTrue(left.get(name, "").endswith(file.read_text()) and
                                len(left[name]) - len(file.read_text()) >= len(series_to(kept)),
                                f"a wrong {file.name}" + told)
                self.assertEqual(number, "1", f"a needless {file.name}" + told)
                file.unlink()
            for file in self.find_others() - others:
                if ".cut-" in file.name:
                    self.assertTrue(others and count > 0, f"a needless {file.name}" + told)
                    if kept > 0:
                        cut = file.read_text()
                        self.assertTrue(cut and any(text.endswith(cut) for text in others_left),
                                        f"a needless {file.name}" + told)
                        self.assertIn(cut, series_to(STEPS).removeprefix(series_to(kept)),
                                      f"a wrong {file.name}" + told)
                    file.unlink()
            series = [file.read_text() for file in self.folder.glob("series.?")]
            self.assertTrue(kept == 0 or len(series) == RANKS, "a missing series" + told)
            for text in series:
                self.assertTrue(series_to(STEPS).startswith(text), f"a wrong {text}" + told)
                self.assertTrue(text.startswith(series_to(kept)), f"a short {text}" + told)
            if all(fault != "blackout" for fault, _, _ in struck):
                kept = confirmed
            if all(fault in SURVIVABLE and moment in IN_THE_JOB for fault, moment, _ in struck):
                self.assertIn(job.finish(), (0, STOPPED), "no restart" + told)
            listing = subprocess.run([LANDFALL, "checkpoints", disk], capture_output=True)
            if b": finished;" in listing.stdout:
                results = [file.read_text() for file in self.folder.glob("result.*")]
                self.assertEqual(results, [f"sum {sum_at(STEPS)} end\n"] * RANKS,
                                 "finished without its results" + told)
                self.assertEqual(series, [series_to(STEPS)] * RANKS, "a short series" + told)
                self.assertEqual({file.name: file.read_text() for file in self.find_others()},
                                 other_files(), "wrong files" + told)
                self.assertNotEqual(job.finish(), STOPPED, "stopped, and marked" + told)
                return
            self.assertNotEqual(job.finish(), 0, "status 0 without a mark" + told)
            if job.finish() == STOPPED:
                self.assertEqual(confirmed % SHIFT, 0, "stopped within a shift" + told)
        self.fail("the run never finishes")

    def test_ends_with_the_undisturbed_result_and_output(self):
        self.set_carrier('[ "$WIRED" ] || '
                         '{ WIRED=1 sh carry "$@" | LANDFALL_MACHINE=wire-$1 setsid cat; exit; }')
        first, last = map(int, os.environ.get("CAMPAIGN_SEEDS", "1-3").split("-"))
        for seed in range(first, last + 1):
            disk = tempfile.mkdtemp(dir="/dev/shm")  # A crowded machine's disk may stall.
            self.addCleanup(shutil.rmtree, disk)
            for file in [*self.folder.glob("result.*"), *self.folder.glob("series.*"),
                         *self.find_others()]:
                file.unlink()
            self.run_to_the_end(seed, disk)


if __name__ == "__main__":
    main()
