"""What the writers of checkpoints may cost their ranks: time, descriptors and memory."""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness import environment_of, main, wait_for
from test_disk import SAVER, DiskTest, FailingDiskTest


class RankTest(DiskTest):
    def rank(self, number):
        pid, = (pid for pid in self.processes("saving_rank")
                if environment_of(pid)["LANDFALL_RANK"] == str(number))
        return pid


class Leaving(RankTest):
    """The grace is longer than the test would wait."""

    def await_leaving(self, pid):
        """A rank shuts the sending side of its line to the writer."""
        def has_shut():
            sockets = subprocess.run(["ss", "-xpeH"], capture_output=True, text=True).stdout
            return any(f"pid={pid}," in line and "<--" in line for line in sockets.splitlines())
        wait_for(has_shut, "the wait for the writer")

    def test_a_crash_ends_the_wait_for_a_stalled_writer(self):
        job = self.saver("--nodes 2 --grace 1000s", "save=1 wait_for_disk await_file=go leave")
        job.await_text("the disk has it", 2)
        writers = self.processes("landfall-writer")
        self.freeze(writers)
        self.touch("go")
        for number in 0, 1:
            self.await_leaving(self.rank(number))
        os.kill(self.rank(1), signal.SIGKILL)
        job.await_text("rank 0: ", 3)
        self.signal_all(writers, signal.SIGCONT)
        self.fails(job)

    def test_a_paused_neighbour_holds_up_neither_the_error_nor_the_exit(self):
        steps = "save=1 await_file=go@0 say=leaves leave".split()
        first, second = (self.start(SAVER, *steps, env={
            "OWN_BOOTSTRAP": "files", "LANDFALL_RANK": str(rank), "LANDFALL_SIZE": "2",
            "LANDFALL_GRACE": "1000s", "LANDFALL_CHECKPOINT_DIR": str(self.dir)})
            for rank in (0, 1))
        second.await_text("leaves")
        time.sleep(0.5)  # For its vote. A pause before that must pass too, but shows less.
        self.freeze([second.process.pid])
        self.touch("go")
        self.assertEqual(first.finish(), 1, first.text)
        second.process.kill()
        self.await_end_of_all()


class Descriptors(RankTest):
    def test_none_lies_unread_after_a_restore(self):
        job = self.saver("--ranks-per-node 4 --silence 60s", "restore await_file=go")
        job.await_text("restored nothing", 4)
        counts = [line for pid in self.processes("saving_rank")
                  for each in Path(f"/proc/{pid}/fdinfo").iterdir()
                  for line in each.read_text().splitlines() if line.startswith("scm_fds:")]
        if not counts:
            self.skipTest("Linux tells of those since 5.6")
        self.assertEqual({line.split()[1] for line in counts}, {"0"})
        self.touch("go")
        self.succeeds(job)


class Memory(RankTest, FailingDiskTest):
    def memory_files(self, name):
        files = set()
        for pid in self.processes(name):
            for each in Path(f"/proc/{pid}/fd").iterdir():
                try:
                    if "memfd:" in os.readlink(each):
                        files.add(each.stat().st_ino)
                except FileNotFoundError:
                    pass
        return files

    def test_a_slow_disk_does_not_keep_an_earlier_attempts_copies(self):
        job = self.saver("--nodes 2 --max-restarts 1", "restore save=1#0 wait_for_disk#0 "
                         "await_file=die raise=9@1#0 barrier await_file=go save=2 await_file=end")
        job.await_text("the disk has it", 2)
        old = self.memory_files("landfall-writer")
        self.touch("slow_record", "die")
        wait_for((self.folder / "renaming").exists, "the restored checkpoint's record")
        self.assertTrue(old & self.memory_files("landfall-writer"))
        self.touch("go")
        wait_for(lambda: not old & self.memory_files("landfall-writer"), "the old memory's release")
        self.mend("slow_record")
        self.touch("end")
        self.succeeds(job)
        self.assertEqual(self.listing()[0], (2, "whole"))


if __name__ == "__main__":
    main()
