"""The checkpoint calls and the launcher's options, step by step, over loopback."""

import contextlib
import os
import re
import resource
import signal
import socket
import subprocess
import time
from pathlib import Path
from unittest import mock

from harness import BIN, LANDFALL, LaunchTest, main, status_of, wait_for

SAVER = str(BIN / "saving_rank")


class Calls(LaunchTest):
    def run_saver(self, options, steps):
        return self.succeeds(self.launch(options, SAVER, *steps.split()))

    def test_restore_the_last_checkpoint_in_every_layout(self):
        for layout, ranks in (("1", 1), ("3", 3), ("1,1", 2), ("5,1,2", 8)):
            with self.subTest(layout):
                text = self.run_saver(f"--ranks-per-node {layout} --max-restarts 1",
                                      "restore save=1#0 save=0#0 save=7#0 barrier raise=9@0#0")
                self.assertEqual(text.count("restored nothing"), ranks)
                self.assertEqual(text.count("restored 7 whole"), ranks)
                self.assertEqual(text.count("restart 1 of 1 from step 7: rank 0"), 1, text)

    def test_go_back_within_an_attempt_and_without_a_launcher(self):
        steps = "restore save=3 restore resize=50000 save=4 restore restore"
        for job, ranks in ((self.launch("--nodes 3", SAVER, *steps.split()), 3),
                           (self.start(SAVER, *steps.split()), 1)):
            text = self.succeeds(job)
            self.assertEqual([text.count(f"restored {what}") for what in
                              ("nothing", "3 whole", "4 whole")], [ranks, ranks, 2 * ranks])

    def test_a_restore_is_restored_again(self):
        text = self.run_saver("--nodes 2 --max-restarts 2",
                              "save=5#0 restore#1 restore#2 barrier raise=9@1#0 raise=9@0#1")
        self.assertEqual(text.count("restored 5 whole"), 4)

    def test_other_sizes_are_refused_on_every_rank_and_lose_nothing(self):
        text = self.run_saver("--nodes 3 --max-restarts 1",
                              "save=5#0 raise=9@1#0 barrier resize=10@2 restore resize=16838@2 "
                              "restore")
        self.assertEqual(text.count("mismatch: restore: rank 2 passes 80 bytes as array 1 of 3, "
                                    "but saved 134704 bytes"), 3, text)
        self.assertEqual(text.count("restored 5 whole"), 3)

    def test_a_state_that_has_grown_is_restored_by_its_saved_sizes(self):
        text = self.run_saver("--nodes 3 --max-restarts 1",
                              "resize_as_saved#0 resize=50000@1#0 save=5#0 damage=5,1@1#0 barrier "
                              "raise=9@0#0 barrier resize_as_saved restore resize=1 "
                              "resize_as_saved restore")
        self.assertEqual([text.count(what) for what in ("0 sizes", "3 sizes", "restored 5 whole")],
                         [3, 6, 6], text)

    def test_one_rank_may_change_its_size_after_any_number_of_checkpoints(self):
        # The damaged piece comes from the rank that was told of the size.
        for steady in ("save=2", "save=2 save=3 save=4", "save=2 save=3 restore save=4"):
            with self.subTest(steady):
                text = self.run_saver("--nodes 3", f"save=1 {steady} resize=50000@1 save=5 save=6 "
                                      "save=7 damage=7,1@1 barrier restore")
                self.assertEqual(text.count("restored 7 whole"), 3, text)

    def test_a_room_that_a_restore_has_used_is_laid_out_anew(self):
        # One word less, with its checksum, is as large as the piece that the restore left there.
        text = self.run_saver("--nodes 3", "resize=1000 save=1 save=2 save=3 restore resize=999 "
                              "save=4 save=5 restore")
        self.assertEqual(text.count("restored 5 whole"), 3, text)

    def test_impossible_sizes_are_refused(self):
        for size in (-8, -800, -2**63, 2**48 - 1):
            text = self.run_saver("--nodes 2", f"save=5 save_bytes={size} restore")
            self.assertEqual(text.count(f"has the impossible size of {size} bytes"), 2, text)
            self.assertEqual(text.count("restored 5 whole"), 2)

    def test_each_attempt_keeps_its_timeline(self):
        self.run_saver("--nodes 2 --max-restarts 1 --timeline steps.json",
                       "save=5#0 raise=9@1#0 barrier#0 restore")
        for name in ("steps.json", "steps.restart1.json"):
            self.assertRegex((self.folder / name).read_text(), '"barrier commit"')
        self.assertNotIn("leave", (self.folder / "steps.json").read_text())

    def test_steps_that_differ_are_refused(self):
        text = self.run_saver("--nodes 2", "save=5 save_rank restore")
        self.assertEqual(text.count("mismatch: checkpoint: the ranks disagree on the step"), 2)
        self.assertEqual(text.count("restored 5 whole"), 2)

    def test_calls_that_differ_are_refused_on_all_ranks_and_leave_them_in_step(self):
        for steps in ("save=5@0 maximum=9@1", "save=5 save=5@0 restore@1",
                      "save=5 save=5@0 resize_as_saved@1"):
            with self.subTest(steps):
                text = self.run_saver("--ranks-per-node 2", f"{steps} maximum=1 maximum=2")
                self.assertEqual(text.count("mismatch"), 2, text)
                self.assertCountEqual(re.findall(r"maximum (\d+)", text), "1122")

    def test_too_little_memory_names_the_amount_and_loses_nothing(self):
        text = self.run_saver("--nodes 2 --max-restarts 1",
                              "save_huge#0 save=5#0 save_huge#0 barrier raise=9@0#0 restore#1")
        self.assertEqual(text.count("out_of_memory: checkpoint: rank 0 needs 2097153 MiB"), 4, text)
        self.assertEqual(text.count("restored 5 whole"), 2)

    def test_a_damaged_piece_comes_from_its_other_copy(self):
        text = self.run_saver("--nodes 3", "save=5 damage=5,1@1 restore damage=5,1@2 restore")
        self.assertEqual(text.count("restored 5 whole"), 6, text)

    def test_two_damaged_copies_are_an_error(self):
        steps = "save=4#0 save=5#0 damage=5,1@1#0 damage=5,1@2#0 barrier raise=9@0#0 restore#1"
        job = self.launch("--nodes 3 --max-restarts 1", SAVER, *steps.split())
        self.fails(job, "the checkpoint of step 5 is lost: no intact copy is left for rank 1")
        self.assertNotIn("restored", job.text)


class OwnBootstraps(LaunchTest):
    def test_a_job_that_has_left_is_not_run_again(self):
        job = self.launch("--nodes 2 --max-restarts 1", "sh", "-c", f"{SAVER} save=7; exit 5",
                          env={"OWN_BOOTSTRAP": "1"})
        self.fails(job, "exited with status 5", status=5)
        self.assertEqual(job.text.count("saved"), 2, job.text)

    def test_a_job_that_fails_after_one_that_has_left_is_restarted(self):
        script = (f"{SAVER} && OWN_BOOTSTRAP=files {SAVER} restore#1 save=7#0 barrier raise=9@1#0 "
                  "barrier")
        job = self.launch("--nodes 2 --max-restarts 1", "sh", "-c", script)
        self.assertEqual(self.succeeds(job).count("restored 7 whole"), 2, job.text)

    def test_survivors_have_their_grace(self):
        job = self.launch("--nodes 2 --max-restarts 1", SAVER, "barrier", "raise=9@1#0",
                          "sleep=1#0", "say=survived#0", env={"OWN_BOOTSTRAP": "files"})
        self.assertIn("survived", self.succeeds(job))

    def test_ranks_may_be_numbered_otherwise_in_each_attempt(self):
        script = (f"OWN_BOOTSTRAP=$((LANDFALL_RESTARTS % 2 * 3 + 4)) exec {SAVER} restore#1 "
                  "restore#2 save=7#0 barrier raise=9@1#0 raise=9@2#1 barrier")
        jobs = [self.launch_node(node, "--nodes 3 --ranks-per-node 3 --max-restarts 2",
                                 "sh", "-c", script) for node in range(3)]
        for job in jobs:
            job.finish()
        for job in jobs:
            self.assertEqual(self.succeeds(job).count("restored 7 whole"), 6, job.text)


class Memory(LaunchTest):
    """Limits and amounts, which a sanitizer's own needs would falsify."""

    def test_a_checkpoint_that_the_launcher_cannot_hold_is_not_confirmed(self):
        job = self.launch("--ranks-per-node 4 --max-restarts 1", SAVER, "say=joined",
                          "await_file=go", "save=1#0")
        job.await_text("joined", 4)
        keeper, = self.processes("landfall-keeper")
        limits = resource.prlimit(keeper, resource.RLIMIT_NOFILE)
        used = {int(name) for name in os.listdir(f"/proc/{keeper}/fd")}
        free = sorted(set(range(len(used) + 4)) - used)
        resource.prlimit(keeper, resource.RLIMIT_NOFILE, (free[3], limits[1]))
        (self.folder / "go").touch()
        wait_for(lambda: re.search("saved|aborted", job.text), "the checkpoint's end")
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(keeper, resource.RLIMIT_NOFILE, limits)
        job.finish()
        self.assertNotIn("saved", job.text)
        self.assertRegex(job.text, "cannot hold the checkpoint of rank .* ulimit -n")

    def test_a_call_fails_on_all_ranks_wherever_one_runs_out_and_can_be_repeated(self):
        # Each amount lets the rank get a little further.
        amounts = range(1, 1000, 32)
        for driver in ("lanes", "ranks"):
            with self.subTest(driver):
                steps = [f"resize={at % 3} fill={spare}@1 save=1 empty save=2 fill={spare}@1 "
                         "restore empty restore" for at, spare in enumerate(amounts)]
                job = self.start("prlimit", "--fsize=33554432", LANDFALL, "run", "--nodes", "2",
                                 "--heap", "1MiB", "--driver", driver, "--", SAVER,
                                 *" ".join(steps).split())
                text = self.succeeds(job)
                first, second = (re.findall(rf"(?m)^rank {rank}: (.*)", text) for rank in (0, 1))
                self.assertEqual(first, second)
                self.assertIn("out_of_memory: checkpoint: rank 1", first[0])
                self.assertEqual(first[1::4], ["saved 2"] * len(amounts))
                self.assertEqual(first[3::4], ["restored 2 whole"] * len(amounts))

    def test_of_a_finished_program_is_freed_but_for_its_checkpoint(self):
        # A further Job of rank 1 keeps the launcher from taking the run for finished.
        script = (f"{SAVER} restore save=1#0 leave say=left await_file=go || exit; "
                  "until [ -e end ]; do sleep 0.05; done; "
                  f"[ $LANDFALL_RANK$LANDFALL_RESTARTS != 10 ] || {SAVER} say=further")
        job = self.launch("--nodes 2 --max-restarts 1 --heap 16MiB", "sh", "-c", script)
        job.await_text("left", 2)
        keeper, = self.processes("landfall-keeper")

        def held():
            return sum(path.stat().st_blocks * 512 for path in Path(f"/proc/{keeper}/fd").iterdir()
                       if re.search("memfd:(?!.*board)", os.path.realpath(path)))
        time.sleep(0.6)
        self.assertGreater(held(), 32 << 20, "the program still has its memory")
        (self.folder / "go").touch()
        wait_for(lambda: held() < 1 << 20, "the release of the heaps")
        (self.folder / "end").touch()
        self.assertEqual(self.succeeds(job).count("restored 1 whole"), 2, job.text)

    def test_the_launcher_does_not_grow_with_the_number_of_jobs(self):
        members = [f"named_helper={number}" for number in range(18)]
        job = self.launch("--ranks-per-node 4 --heap 1MiB --lanes 1 --max-restarts 1", SAVER,
                          *members[:6], "say=early", "await_file=go", *members[6:], "say=late",
                          "await_file=end")

        def count_stacks(text):
            job.await_text(text, 4)
            keeper, = self.processes("landfall-keeper")
            spans = re.findall(r"(\w+)-(\w+) rw-p", Path(f"/proc/{keeper}/maps").read_text())
            return sum(int(end, 16) - int(start, 16) >= 1 << 20 for start, end in spans)
        early = count_stacks("early")
        (self.folder / "go").touch()
        late = count_stacks("late")
        (self.folder / "end").touch()
        self.assertEqual(self.succeeds(job).count("saved"), 4 * len(members))
        self.assertLess(late - early, 24)


class Input(LaunchTest):
    TEXT = "".join(f"line {number}\n" for number in range(20000))

    def open_input(self, kind, text=TEXT):
        path = self.folder / f"input{len(self.started)}"
        path.write_text(text)
        if kind == "file":
            source = path.open()
        else:
            source, sink = socket.socketpair() if kind == "socket" else map(open, os.pipe(), "rw")
            with sink:
                writer = subprocess.Popen(["cat", path], stdout=sink)
            self.addCleanup(writer.wait)
        self.addCleanup(source.close)
        return source

    def test_is_the_same_in_every_attempt(self):
        script = ("case $LANDFALL_RESTARTS in 0) head -c 10000 > part; false;; "
                  "1) cat > whole; false;; 2) cat > again;; esac")
        for kind in ("file", "pipe", "socket"):
            with self.subTest(kind):
                self.succeeds(self.launch("--max-restarts 2", "sh", "-c", script,
                                          stdin=self.open_input(kind)))
                got = [(self.folder / name).read_text() for name in ("part", "whole", "again")]
                self.assertTrue(got == [self.TEXT[:10000], self.TEXT, self.TEXT])

    def test_may_be_a_file_that_grows_but_not_one_that_is_rewritten(self):
        script = "[ $LANDFALL_RESTARTS = 1 ] || {{ echo two {} input{}; false; }}"
        self.succeeds(self.launch("--max-restarts 1", "sh", "-c", script.format(">>", 0),
                                  stdin=self.open_input("file", "one\n")))
        self.fails(self.launch("--max-restarts 1", "sh", "-c", script.format(">", 1),
                               stdin=self.open_input("file", "one\n")), "standard input")

    def test_that_rank_0_has_read_is_gone_for_the_next_run(self):
        for kind in ("file", "pipe", "socket"):
            with self.subTest(kind):
                source = self.open_input(kind, "one\ntwo\nthree\n")
                script = "read line; echo got $line; [ $LANDFALL_RESTARTS = 1 ]"
                texts = [self.succeeds(self.launch("--max-restarts 1", "sh", "-c", script,
                                                   stdin=source)) for _ in range(2)]
                self.assertEqual(re.findall("got (.*)", "".join(texts)), ["one"] * 2 + ["two"] * 2)

    def test_that_breaks_off_is_not_taken_for_ended(self):
        source, sink = socket.socketpair()
        self.addCleanup(source.close)
        source.send(b"unread, which makes the close a reset")
        sink.close()
        job = self.launch("--max-restarts 1", "cat", stdin=source)
        self.fails(job, "cannot read the standard input", "reset")

    def test_that_no_rank_reads_stays_for_the_next_program(self):
        source = self.open_input("pipe", "next\n")
        self.succeeds(self.launch("--max-restarts 1", "sleep", "0.3", stdin=source))
        self.assertEqual(source.read(), "next\n")

    def move_node_0(self, *inputs):
        script = f"cat > got$LANDFALL_RANK$LANDFALL_RESTARTS; {SAVER} save=1#0 await_error#0"
        jobs = [self.launch_node(node, "--nodes 2 --spare-nodes 1 --max-restarts 5", "sh", "-c",
                                 script, stdin=self.open_input(*each))
                for node, each in enumerate(inputs)]
        jobs[0].await_text("saved")
        self.kill_launcher(jobs[0])
        return jobs[1:]

    def test_follows_node_0_to_a_spare_that_has_it(self):
        for job in self.move_node_0(["file"], ["file", ""], ["pipe"]):
            self.succeeds(job)
        self.assertTrue((self.folder / "got01").read_text() == self.TEXT)

    def test_that_a_spare_lacks_ends_the_job(self):
        jobs = self.move_node_0(["pipe"], ["file", ""], ["file", ""])
        for job in jobs:
            self.fails(job, "standard input", "give every launcher the same")
        self.assertEqual(jobs[1].text.count("landfall: restart"), 1)


class Output(LaunchTest):
    def test_of_a_killed_rank_is_kept_up_to_its_checkpoint(self):
        job = self.launch("--max-restarts 1", SAVER, "buffer=history#0", "save=1#0", "raise=9#0")
        self.assertEqual(self.succeeds(job).count("buffered"), 1)
        self.assertEqual((self.folder / "history").read_text(), "buffered\n")

    def test_that_cannot_be_flushed_ends_the_attempt_without_a_checkpoint(self):
        job = self.launch("--nodes 2 --max-restarts 1", SAVER, "save=1#0", "overfill@1#0",
                          "save=2#0", "restore")
        self.assertRegex(self.succeeds(job), "from step 1: .*rank 1.*cannot flush.*No space left")
        self.assertNotIn("saved 2", job.text)

    def test_that_was_lost_before_ends_the_attempt_without_a_checkpoint(self):
        for action in "fail_write", "fail_write_and_read":
            with self.subTest(action):
                job = self.launch("--max-restarts 1", SAVER, "save=1#0", f"{action}=history#0",
                                  "save=2#0", "restore")
                self.assertRegex(self.succeeds(job),
                                 "from step 1: .*history: an earlier write has failed")

    def test_whose_loss_the_program_has_handled_ends_nothing(self):
        self.assertNotIn("restart", self.succeeds(self.launch(
            "--max-restarts 1", SAVER, "handle_failed_write=clearerr", "save=1")))

    def test_that_a_pipe_has_refused_ends_the_attempt_too(self):
        job = self.launch("--max-restarts 1", SAVER, "save=1#0", "handle_failed_write=pipe#0",
                          "save=2#0", "restore")
        self.assertRegex(self.succeeds(job), "from step 1: .*an earlier write has failed")

    def test_that_standard_error_has_refused_ends_nothing(self):
        self.assertNotIn("restart", self.succeeds(self.launch(
            "--max-restarts 1", SAVER, "handle_failed_write=stderr", "save=1")))

    def test_of_a_muted_stream_is_kept(self):
        job = self.launch("--max-restarts 1", SAVER, "buffer=history#0", "mute", "save=1#0",
                          "raise=9#0")
        self.assertEqual(self.succeeds(job).count("buffered"), 1)
        self.assertIn("from step 1", job.text)

    def test_is_flushed_whole_while_signals_come(self):
        job = self.launch("--max-restarts 1", SAVER, "clog_pipe", "save=1", "await_file=go")
        job.await_text("saved 1")
        piped = self.folder / "piped"
        wait_for(lambda: piped.exists() and piped.read_text() == "buffered\n", "the line")
        (self.folder / "go").touch()
        self.assertNotIn("restart", self.succeeds(job))

    def test_of_a_node_that_is_lost_in_its_flush_is_written_again(self):
        steps = "save=1#0 die_in_flush@1#0 save=2#0 restore"
        first, second, spare = [self.launch_node(node, "--nodes 2 --spare-nodes 1 --max-restarts 1",
                                                 SAVER, *steps.split()) for node in range(3)]
        self.assertIn("restored 1 whole", self.succeeds(first))
        self.succeeds(spare)
        second.finish()

    def test_of_a_busy_survivor_and_of_the_rank_at_fault_comes_before_the_restart(self):
        # The spare could take the place of a slow node, and the launchers' patience could run out.
        steps = "barrier abort=depth@1#0 sleep=1@1#0 say=reason@1#0 sleep=7@0#0 barrier say=again"
        jobs = [self.launch_node(node, "--nodes 2 --spare-nodes 1 --max-restarts 1 "
                                 "--startup-timeout 5s", SAVER, *steps.split())
                for node in range(3)]
        first, second, spare = (self.succeeds(job) for job in jobs)
        self.assertRegex(first, r"(?s)rank 0: rank_aborted.*restart 1 of 1.*again")
        self.assertRegex(second, r"(?s)reason.*again")
        self.assertEqual(spare, "")


class Limits(LaunchTest):
    def test_bad_options_are_named(self):
        meet = "--max-restarts 1 --nodes 3 --spare-nodes 1 --node-rank"
        for line, cause in {
            "--max-restarts -1": "--max-restarts: '-1'",
            "--nodes 3 --spare-nodes 1": "needs --max-restarts",
            "--nodes 2 --spare-nodes 2 --max-restarts 1": "less than the 2 of --nodes",
            f"{meet} 4 --rendezvous 127.0.0.1:7400": "from 0 to 3",
            f"{meet} 0 --rendezvous 127.0.0.1:65534": "pass 65535",
        }.items():
            with self.subTest(line):
                job = self.start(LANDFALL, "run", *line.split(), "true",
                                 env={"LANDFALL_TOKEN": "open sesame"})
                self.fails(job, cause, status=2)

    def test_a_program_that_always_fails_stops_at_the_limit(self):
        script = "echo attempt $LANDFALL_RESTARTS; exit 42"
        job = self.launch("--max-restarts 3", "sh", "-c", script)
        self.fails(job, "exited with status 42", "--max-restarts 3", status=42)
        self.assertEqual([line for line in job.text.splitlines() if line.startswith("attempt")],
                         [f"attempt {number}" for number in range(4)])
        self.assertEqual(job.text.count("of 3 from the beginning"), 3)

    def start_three(self, *steps):
        jobs = [self.launch_node(node, "--nodes 2 --spare-nodes 1 --max-restarts 2", SAVER, *steps)
                for node in range(3)]
        for job in jobs[:2]:
            job.await_text("saved")
        return jobs

    def test_the_limit_ends_every_launcher(self):
        jobs = self.start_three("save=1", "raise=9@1", "barrier")
        for job in jobs:
            self.fails(job, "rank 1", "--max-restarts 2")
        self.assertEqual(sum(job.text.count("landfall: restart") for job in jobs), 2)

    def test_an_interrupt_causes_no_restart(self):
        for number, target in ((signal.SIGINT, "launcher"), (signal.SIGINT, "rank"),
                               (signal.SIGTERM, "all launchers"), (signal.SIGTERM, "rank")):
            with self.subTest(f"{number.name} for {target}"):
                jobs = self.start_three("save=1", "await_file=never@1", "barrier")
                for pid in {"launcher": [jobs[1].process.pid],
                            "all launchers": [job.process.pid for job in reversed(jobs)],
                            "rank": self.processes("saving_rank", rank=1)}[target]:
                    os.kill(pid, number)
                for job in jobs:
                    self.assertNotEqual(job.finish(), 0)
                    self.assertNotIn("landfall: restart", job.text)
                self.assertEqual(jobs[1].finish(), 128 + number)

    def test_a_job_that_has_left_is_finished_whatever_its_exit_status(self):
        script = f"{SAVER} restore save=1 && exit $((LANDFALL_RANK * 99))"
        options = "--nodes 2 --spare-nodes 1 --max-restarts 2"
        jobs = [self.launch(options, "sh", "-c", script),
                *(self.launch_node(node, options, "sh", "-c", script) for node in range(3))]
        for job, status in zip(jobs, (99, 1, 99, 1)):
            self.fails(job, "rank 1 (node 1) exited with status 99", status=status)
            self.assertNotIn("restart", job.text)

    def test_a_failure_while_the_next_job_forms_is_restarted(self):
        script = f"{SAVER} && [ $LANDFALL_RANK$LANDFALL_RESTARTS != 10 ] && {SAVER}"
        job = self.launch("--nodes 2 --max-restarts 1", "sh", "-c", script)
        self.assertIn("restart 1 of 1", self.succeeds(job))

    def test_an_interrupted_spare_leaves_alone(self):
        *members, spare = self.start_three("save=1", "raise=9@0#0", "barrier", "save=2",
                                           "await_file=go")
        members[0].await_text("saved 2")
        spare.process.terminate()
        self.assertEqual(spare.finish(), 143)
        (self.folder / "go").touch()
        for job in members:
            self.succeeds(job)

    def test_a_launcher_that_is_paused_alone_is_replaced(self):
        jobs = self.start_three("save=1#0", "await_file=go", "restore#1", *["save=2#0"] * 400)
        keeper, = [pid for pid in self.processes("landfall-keeper")
                   if status_of(pid, "PPid") == str(jobs[1].process.pid)]
        os.kill(keeper, signal.SIGSTOP)
        (self.folder / "go").touch()
        jobs[2].await_text("restored 1 whole")
        os.kill(keeper, signal.SIGCONT)
        for job in jobs:
            self.succeeds(job)
        self.assertNotIn("saved 2", jobs[0].text)
        self.assertIn("its launcher did not answer for 3s; launcher 2 replaces", jobs[0].text)

    def test_a_rank_that_outlasts_sigkill_does_not_hold_up_the_restart(self):
        job = self.launch("--nodes 2 --max-restarts 1 --grace 0", SAVER, "save=1#0",
                          "await_file=go", "raise=9@0#0", "sleep=3600#0", "restore")
        job.await_text("saved", 2)
        with self.unkillable(*self.processes("saving_rank", rank=1)):
            (self.folder / "go").touch()
            self.assertEqual(self.succeeds(job).count("restored 1 whole"), 2)
        self.assertEqual(job.text.count("is left behind"), 1, job.text)

    def test_ranks_of_a_later_attempt_stay_in_the_launchers_group(self):
        script = '[ "$LANDFALL_RESTARTS" = 1 ] && echo "group $(ps -o pgid= $$)"'
        job = self.launch("--max-restarts 1", "sh", "-c", script)
        self.assertRegex(self.succeeds(job), f"group +{job.process.pid}")

    def test_the_launcher_keeps_only_the_checkpoint_of_a_failed_attempt(self):
        job = self.launch("--nodes 2 --max-restarts 1 --heap 16MiB", SAVER, "save=1#0",
                          "raise=9@0#0", "barrier", "await_file=go", "restore", "save=2",
                          "await_file=end")
        job.await_text("landfall: restart")
        keeper, = self.processes("landfall-keeper")

        def files():
            paths = [f"/proc/{keeper}/fd/{name}" for name in os.listdir(f"/proc/{keeper}/fd")]
            try:
                return {os.stat(path).st_ino: os.stat(path).st_blocks * 512 for path in paths
                        if "memfd" in os.readlink(path) and "board" not in os.readlink(path)}
            except FileNotFoundError:
                return files()
        old = files()
        self.assertTrue(0 < sum(old.values()) < 1 << 20, old)
        (self.folder / "go").touch()
        wait_for(lambda: not old.keys() & files().keys(), "the old checkpoint's release")
        (self.folder / "end").touch()
        self.succeeds(job)


class Spares(LaunchTest):
    OPTIONS = "--nodes 3 --spare-nodes 1 --max-restarts 4"

    def test_replace_a_machine_that_is_shut_down(self):
        for number, ranks_first in ((signal.SIGTERM, False), (signal.SIGTERM, True),
                                    (signal.SIGHUP, False)):
            with self.subTest(f"{number.name}, ranks first: {ranks_first}"):
                jobs = [self.launch_node(node, self.OPTIONS, SAVER, "restore", "save=1",
                                         "await_error#0") for node in range(4)]
                jobs[1].await_text("saved")
                if ranks_first:
                    os.kill(*self.processes("saving_rank", rank=1), number)
                    wait_for(lambda: not self.processes("saving_rank", rank=1), "the rank's end")
                jobs[1].process.send_signal(number)
                self.assertEqual(jobs.pop(1).finish(), 128 + number)
                for job in jobs:
                    self.assertIn("restored 1 whole", self.succeeds(job))
                self.assertRegex(jobs[0].text, "restart 1 .* launcher 3 replaces launcher 1")

    def test_replace_a_machine_that_keeps_failing(self):
        # After the first attempt, the script fails before its rank joins, or the rank fails again.
        for fault in ("exit 1", "true"):
            with self.subTest(fault):
                script = ("mkdir -p disk$0; cd disk$0; [ $0 = 1 ] && touch bad && "
                          f"[ $LANDFALL_RESTARTS != 0 ] && {fault}; "
                          f"{SAVER} restore save=1 barrier raise_if_file=bad barrier")
                jobs = [self.launch_node(node, self.OPTIONS, "sh", "-c", script, node)
                        for node in range(4)]
                for job in jobs:
                    self.succeeds(job)
                self.assertRegex(jobs[0].text, "restart 2 .* launcher 3 replaces launcher 1")
                self.assertIn("restored 1 whole", jobs[3].text)


class Meeting(LaunchTest):
    OPTIONS = "--nodes 2 --spare-nodes 1 --max-restarts 1"

    def test_names_the_nodes_that_never_join(self):
        for job in [self.launch_node(node, f"{self.OPTIONS} --startup-timeout 2s", "true")
                    for node in (0, 2)]:
            self.fails(job, "node 1 did not join within 2s")

    def test_names_an_unreachable_node_0(self):
        job = self.launch_node(1, f"{self.OPTIONS} --startup-timeout 1s", "true")
        self.fails(job, f"cannot reach node 0 at 127.0.0.1:{self.port}", "refused")

    def test_turns_strangers_away_and_takes_a_spare_that_returns(self):
        steps = (SAVER, "save=1#0", "await_file=go", "barrier", "restore")
        jobs = [self.launch_node(node, self.OPTIONS, *steps) for node in range(3)]
        jobs[0].await_text("saved")
        jobs[2].process.terminate()
        jobs.pop().finish()
        self.fails(self.launch_node(2, self.OPTIONS, "true", token="a bad guess"), "LANDFALL_TOKEN")
        self.fails(self.launch_node(2, "--nodes 3", "true"), "disagree", "--max-restarts 1")
        self.fails(self.launch_node(1, self.OPTIONS, "true"), "already in use")
        jobs.append(self.launch_node(2, self.OPTIONS, *steps))
        (self.folder / "go").touch()
        for job in jobs[:2]:
            self.succeeds(job)
        jobs[2].process.terminate()
        jobs[2].finish()

    def test_ranks_that_wait_to_join_are_told_of_a_lost_launcher(self):
        script = f"[ $LANDFALL_RANK$LANDFALL_RESTARTS = 10 ] && sleep 1 && kill -9 $PPID; {SAVER}"
        options = f"{self.OPTIONS} --grace 1h --startup-timeout 1h"
        jobs = [self.launch_node(node, options, "sh", "-c", script) for node in range(3)]
        self.assertIn("start-up failed: the launcher of node 1 is gone", self.succeeds(jobs[0]))
        self.succeeds(jobs[2])
        jobs[1].finish()

    def test_returned_nodes_do_not_begin_afresh_when_the_spare_gives_up(self):
        def start(node, patience):
            return self.launch_node(node, f"{self.OPTIONS} --max-restarts 9 --startup-timeout "
                                    f"{patience}", SAVER, "restore", "save=1", "await_error")
        first, second, spare = (start(node, "5s") for node in range(3))
        first.await_text("saved")
        records = self.vote_records()
        self.kill_launcher(first)
        spare.await_text("saved")
        self.kill_launcher(second)
        for record in records:
            record.unlink(missing_ok=True)  # As a reboot does.
        returned = [start(node, "10s") for node in (0, 1)]
        self.fails(spare, "too few launchers remember the job")
        for job in returned:
            self.fails(job, "job failed")
            self.assertNotIn("restored", job.text)


class C(LaunchTest):
    PROGRAM = "c_restart"

    def test_the_example_resumes(self):
        job = self.launch("--ranks-per-node 2,1 --max-restarts 1", BIN / self.PROGRAM)
        text = self.succeeds(job)
        for rank in range(3):
            self.assertIn(f"rank {rank} resumed after step 50 and ended with {2525 + 100 * rank}",
                          text)


class Fortran(C):
    PROGRAM = "fortran_restart"

    def test_the_example_resumes(self):
        # libgfortran's own CLOSE takes its locks in both orders.
        options = os.environ.get("TSAN_OPTIONS", "") + " detect_deadlocks=0"
        with mock.patch.dict(os.environ, TSAN_OPTIONS=options):
            super().test_the_example_resumes()
        self.assertEqual((self.folder / "history.txt").read_text().split(),
                         [str(step) for step in range(1, 101)])

    def logged(self, *command, **keywords):
        """libgfortran buffers its standard output only if that is a file."""
        self.succeeds(self.launch("--max-restarts 1", "sh", "-c", 'exec "$@" >> printed', "sh",
                                  *command, **keywords))
        return (self.folder / "printed").read_text()

    def test_the_log_is_flushed_at_a_checkpoint(self):
        self.assertEqual(self.logged(BIN / "buffering_rank"), "buffered\n")

    def test_the_log_of_a_hidden_and_stripped_library_is_flushed(self):
        self.assertEqual(self.logged(BIN / "hidden_buffering_rank"), "buffered\n")

    def test_the_log_is_flushed_under_a_driver_in_c(self):
        self.assertEqual(self.logged(BIN / "buffering_driver"), "buffered\n")

    def test_a_print_may_take_a_checkpoint_in_its_list(self):
        self.assertEqual(self.logged(BIN / "buffering_rank", "within"), "buffered\n1\n")

    def test_a_thread_that_waits_for_input_holds_up_no_checkpoint(self):
        reader, writer = os.pipe()
        for end in reader, writer:
            self.addCleanup(os.close, end)
        self.assertEqual(self.logged(BIN / "reading_rank", "thread", stdin=reader),
                         "buffered\nbeside the thread\n")

    def test_a_checkpoint_leaves_the_input_where_it_is(self):
        lines = "".join(f"{number}\n" for number in range(10, 50))
        (self.folder / "case").write_text("title\n" + lines)
        source = self.enterContext((self.folder / "case").open("rb", buffering=0))
        source.seek(len("title\n"))
        self.assertEqual(self.logged(BIN / "reading_rank", stdin=source), lines)

    def test_a_plugin_keeps_its_own_library_beside_a_static_one(self):
        # libgfortran's own CLOSE takes its locks in both orders.
        options = os.environ.get("TSAN_OPTIONS", "") + " detect_deadlocks=0"
        self.succeeds(self.launch("--max-restarts 1", BIN / "plugin_host",
                                  BIN / "libwriting_plugin.so", env={"TSAN_OPTIONS": options}))
        self.assertEqual((self.folder / "diagnosis").read_text(), "written\n")


if __name__ == "__main__":
    main()
