"""Registered Fortran units have each record once and whole, after any fault."""

import fcntl
import os
import shutil
import struct
import subprocess

from harness import BIN, LaunchTest, main, wait_for
from test_file_systems import MountTest

KILL = "kill -9 $PPID"


def counted(first, last, form="{}\n"):
    return "".join(form.format(step) for step in range(first, last + 1)).encode()


def expected_files():
    steps = range(1, 61)
    direct = {7 * step % 61: struct.pack("2i", step, step * (step + 1) // 2) for step in steps}
    return {
        "text": counted(1, 60, "{:3000}\n"), "dots": counted(1, 60, "{} ") + b"\n",
        "lines": counted(1, 60), "hooked": counted(1, 60), "brief": counted(1, 60),
        "early": counted(1, 32), "later": counted(33, 60),
        "records": b"".join(struct.pack(">10002i", 40000, *[step] * 10000, 40000)
                            for step in steps),
        "stream": b"".join(struct.pack("i", step) * 10000 for step in steps),
        "queued": b"".join(struct.pack("3i", 4, step, 4) for step in steps),
        "direct": b"".join(direct[record] for record in steps),
        "placed": struct.pack("60i", *reversed(steps)),
    }


class Recording:
    program = "recording_rank"

    def record(self, work, scripts, arguments="after append", options="--max-restarts 3"):
        """Runs recording_rank in the folder `work`. A script's key is RANK-STEP-ATTEMPT."""
        work.mkdir(exist_ok=True)
        for at, script in scripts.items():
            (work / f"at-{at}").write_text(script)
        # libgfortran's own OPEN takes two of its locks in both orders.
        sanitizer = os.environ.get("TSAN_OPTIONS", "") + " detect_deadlocks=0"
        return self.launch(f"--nodes 2 {options}", "env", "-C", work, BIN / self.program,
                           *arguments.split(), env={"TSAN_OPTIONS": sanitizer})

    def assert_whole(self, work):
        self.assertEqual([name for name, content in expected_files().items()
                          if (work / name).read_bytes() != content], [])


class Kills(Recording, LaunchTest):
    def check(self, arguments, *faults):
        self.succeeds(self.record(self.folder / "calm", {}, arguments, options=""))
        for number, scripts in enumerate(faults):
            with self.subTest(scripts):
                work = self.folder / str(number)
                self.assertIn(f"restart {len(scripts)} of",
                              self.succeeds(self.record(work, scripts, arguments)))
                self.assert_whole(work)
                self.assertEqual((work / "styled").read_text(),
                                 (self.folder / "calm" / "styled").read_text())
                bare = (work / "bare").read_text()
                self.assertEqual(bare, (self.folder / "calm" / "bare").read_text())
                self.assertNotRegex(bare, '"|;\n')

    # Before the first checkpoint, after a unit is reused, and after the last checkpoint.
    FAULTS = ({"0-5-0": KILL, "0-35-1": KILL, "0-60-2": KILL},
              {"1-5-0": KILL, "1-27-1": KILL, "1-46-2": KILL})

    def test_appending_units_that_are_registered_after_the_restore(self):
        self.check("after append", *self.FAULTS)

    def test_appending_units_that_are_registered_before_it(self):
        self.check("before append", *self.FAULTS)

    def test_units_that_are_opened_before_it_and_registered_after(self):
        self.check("around append", self.FAULTS[0])

    def test_plain_units_that_are_registered_after_the_restore(self):
        self.check("after asis", *self.FAULTS)

    def test_plain_units_that_are_registered_before_it(self):
        self.check("before asis", *self.FAULTS)

    def test_units_of_a_static_hidden_and_stripped_library(self):
        self.program = "static_recording_rank"
        self.check("after append", self.FAULTS[0])

    def test_an_earlier_runs_text_is_kept_or_replaced_as_the_open_says(self):
        for position, kept in ("append", b"old\n"), ("asis", b""):
            with self.subTest(position):
                work = self.folder / position
                work.mkdir()
                (work / "text").write_text("old\n")
                self.succeeds(self.record(work, self.FAULTS[0], f"after {position}"))
                self.assertTrue((work / "text").read_bytes() == kept + expected_files()["text"])


class Misuse(LaunchTest):
    def run_rank(self, how):
        (self.folder / "data").write_text("input\n")
        sanitizer = os.environ.get("TSAN_OPTIONS", "") + " detect_deadlocks=0"
        return self.launch("--max-restarts 1", BIN / "misusing_rank", how,
                           env={"TSAN_OPTIONS": sanitizer})

    def test_an_unregistered_unit_is_refused_with_the_lines_to_add(self):
        job = self.run_rank("unregistered")
        self.assertNotEqual(job.finish(), 0)
        for advice in ("call lf_register_output(job, unit)", 'call lf_waive_output(job, "data")',
                       'action="read"'):
            self.assertIn(advice, job.text)

    def test_a_unit_that_only_reads_needs_nothing(self):
        self.succeeds(self.run_rank("input"))

    def test_a_unit_that_is_not_at_its_end_is_refused_and_loses_nothing(self):
        for how, left in ("at_start", "input\n"), ("in_place", "iNput\n"), ("from_c", "iNput\n"):
            with self.subTest(how):
                self.fails(self.run_rank(how), "data: its unit is not at the end")
                self.assertEqual((self.folder / "data").read_text(), left)

    def test_a_file_that_is_opened_again_under_another_number_is_flushed(self):
        self.succeeds(self.run_rank("renumbered"))
        self.assertEqual((self.folder / "seen").read_text(), "input\nmore\n")

    def test_units_without_output_are_rejected(self):
        self.assertRegex(self.succeeds(self.run_rank("bad_units")),
                         "19 .*not open for writing\n20 .*not open for writing\n21 .*no name")


class FullDisks(Recording, MountTest):
    FILL, FREE = "cat /dev/zero > ../small/ballast || true", "rm -f ../small/ballast"

    def setUp(self):
        super().setUp()
        self.small = self.mount("mount", "-t", "tmpfs", "-o", "size=16m", "none",
                                self.folder / "small").parent

    def check(self, name, scripts, cause):
        work = self.folder / name
        work.mkdir()
        (self.small / name).touch()
        (work / name).symlink_to(self.small / name)
        text = self.succeeds(self.record(work, {"0-0-1": self.FREE, **scripts}))
        self.assertRegex(text, f"restart 1 of .*step 20.*{name}: {cause}")
        self.assert_whole(work)

    def test_a_disk_that_is_full_at_a_checkpoint_ends_the_attempt(self):
        for name in "text", "records", "stream":
            with self.subTest(name):
                self.check(name, {"0-28-0": self.FILL}, "No space left")

    def test_also_if_the_write_was_asynchronous(self):
        job = self.launch("--max-restarts 1", "env", "-C", self.small, BIN / "misusing_rank",
                          "too_large")
        self.fails(job, "data: an asynchronous transfer has failed")
        self.assertFalse((self.small / "seen").exists())

    def test_so_does_one_that_has_room_again(self):
        for name in "text", "records", "stream":
            with self.subTest(name):
                self.check(name, {"0-20-0": self.FILL, "0-27-0": self.FREE}, "it has a gap")


class PowerCuts(Recording, MountTest):
    def test_units_go_on_from_the_checkpoint_on_disk(self):
        mkfs = shutil.which("mkfs.ext4", path="/usr/sbin:/sbin") or self.skipTest("no mkfs.ext4")
        image = self.folder / "image"
        subprocess.run([mkfs, "-q", image, "64M"], check=True, stdout=subprocess.DEVNULL)
        work = self.folder / "work"
        # The checkpoints are on another disk, so that no sync of theirs saves the output.
        options = f"--checkpoint-dir {self.dir} --max-restarts 1"
        self.mount("mount", "-o", "loop,commit=999,noauto_da_alloc", image, work)
        job = self.record(work, {"0-30-0": "echo saved; until [ -e ../go ]; do sleep 0.05; done",
                                 "0-36-0": "echo waiting; sleep 999"}, options=options)
        # On its way to the disk, a checkpoint would sync the later steps too.
        job.await_text("saved")
        wait_for(lambda: (30, "whole") in self.listing(), "the checkpoint on disk")
        self.touch("go")
        job.await_text("waiting")
        self.freeze(self.processes())
        disk = os.open(work, os.O_RDONLY)
        shut_down, without_flush = 0x8004587D, struct.pack("I", 2)
        fcntl.ioctl(disk, shut_down, without_flush)
        os.close(disk)
        self.kill_everything()
        subprocess.run(["umount", work], check=True)
        subprocess.run(["mount", "-o", "loop", image, work], check=True)
        self.assertLess((work / "brief").stat().st_size, len(counted(1, 36)), "nothing was lost")
        (work / "at-0-36-0").unlink(missing_ok=True)
        self.succeeds(self.record(work, {}, options=options))
        self.assert_whole(work)


if __name__ == "__main__":
    main()
