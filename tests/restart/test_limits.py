"""A checkpoint that was confirmed can be restored under the same limits."""

import os
import re
from pathlib import Path

from harness import BIN, LANDFALL, main
from test_disk import SAVER, DiskTest

CRASH = "exit_on_error restore save=1#0 barrier raise=9@1#0 barrier save=2".split()


class Descriptors(DiskTest):
    def crash_within(self, descriptors):
        return self.start("prlimit", f"--nofile={descriptors}", LANDFALL, "run", "--nodes", 8,
                          "--ranks-per-node", 5, "--heap", "1MiB", "--max-restarts", 1, "--",
                          SAVER, *CRASH)

    def test_too_few_for_a_restart_refuse_the_first_checkpoint_and_the_named_number_is_enough(self):
        job = self.crash_within(80)
        self.fails(job, "no restart can cure", "raise ulimit -n, which is 80")
        self.assertNotIn("saved", job.text)
        needed = int(re.search(r"would need (\d+) descriptors", job.text)[1])
        self.assertLess(needed, 2 * 40 + 32)
        self.assertEqual(self.succeeds(self.crash_within(needed)).count("restored 1 whole"), 40)


class Threads(DiskTest):
    def test_a_launcher_that_is_refused_some_keeps_its_checkpoint(self):
        options = f"--nodes 2 --ranks-per-node 2 --max-restarts 1 --checkpoint-dir {self.dir}"
        steps = "restore save=1#0 await_file=short raise=9@1#0 barrier await_file=go".split()
        jobs = [self.launch_node(0, options, SAVER, *steps),
                self.launch(f"{options} --node-rank 1 --rendezvous 127.0.0.1:{self.port}", SAVER,
                            *steps, env={"LANDFALL_TOKEN": "open sesame",
                                         "LD_PRELOAD": str(BIN / "libfew_threads.so")})]
        for job in jobs:
            job.await_text("saved 1", 2)
        (self.folder / "short").touch()
        jobs[1].await_text("restored 1 whole", 2)
        (self.folder / "short").rename(self.folder / "go")
        for job in jobs:
            job.finish()
        text = "".join(map(self.succeeds, jobs))
        self.assertIn("restart 1 of 1 from step 1", text)
        self.assertEqual(text.count("restored 1 whole"), 4, text)


class Memory(DiskTest):
    def test_state_that_moves_between_ranks_leaves_no_room_behind(self):
        mebibytes = 48
        steps = [f"resize=1 resize={mebibytes << 17}@{rank} save=1 save=2" for rank in range(4)]
        job = self.launch("--nodes 2 --ranks-per-node 2 --heap 1MiB --max-restarts 1", SAVER,
                          *" ".join(steps).split(), "say=moved", "await_file=go")
        job.await_text("moved", 4)
        files = {os.stat(link).st_ino: os.stat(link).st_blocks
                 for pid in self.processes("saving_rank")
                 for link in Path(f"/proc/{pid}/fd").iterdir() if "memfd" in os.readlink(link)}
        (self.folder / "go").touch()
        self.succeeds(job)
        self.assertGreater(sum(files.values()) >> 11, 4 * mebibytes)
        self.assertLess(sum(files.values()) >> 11, 6 * mebibytes)


if __name__ == "__main__":
    main()
