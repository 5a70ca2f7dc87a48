"""When all ranks fail for one reason, each machine says so once."""

import os
import signal

from harness import BIN, LANDFALL, LaunchTest, main

BRINEWAVE = [BIN / "brinewave", "--steps", 10_000_000]
BENCH = [BIN / "landfall-bench", "alltoall", "--memory", "symmetric"]


class Lines(LaunchTest):
    def says_once(self, job, cause):
        self.assertNotEqual(job.finish(), 0)
        self.assertEqual(job.text.count(cause), 1, job.text)


class OwnLauncher(Lines):
    LAYOUT = "--nodes 2 --ranks-per-node 3"

    def test_a_failure_to_start(self):
        self.says_once(self.launch(self.LAYOUT + " --heap 60TiB", *BRINEWAVE), "lower --heap")

    def test_a_failure_that_each_rank_meets_by_itself(self):
        self.says_once(self.launch(self.LAYOUT, *BRINEWAVE, "--picture", "/no/sea.png"),
                       "cannot write")
        self.says_once(self.start(LANDFALL, "bench", "alltoall", *self.LAYOUT.split(),
                                  "--heap", "1MiB", "--block", "1MiB", "--memory", "symmetric"),
                       "no room")

    def test_a_dead_rank_on_each_machine(self):
        jobs = [self.launch_node(node, self.LAYOUT, *BRINEWAVE) for node in range(2)]
        jobs[0].await_text("Brinewave:")
        os.kill(*self.processes("brinewave", rank=3), signal.SIGKILL)
        for job in jobs:
            self.assertNotEqual(job.finish(), 0)
            self.assertEqual(sum("rank 3" in line for line in job.text.splitlines()), 1, job.text)

    def test_without_a_launcher_the_program_speaks(self):
        job = self.start(*BRINEWAVE, env={"LANDFALL_HEAP": "60TiB"})
        self.says_once(job, "lower --heap")


class OpenMpi(Lines):
    def test_both_programs(self):
        env = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
               "OMPI_MCA_oob_tcp_if_include": "lo", "TMPDIR": str(self.folder)}
        for program, heap, cause in [(BRINEWAVE, "60TiB", "lower --heap"),
                                     (BENCH, "1KiB", "no room")]:
            job = self.start(os.environ["MPIRUN"], "--oversubscribe", "-np", 4, *program,
                             env={**env, "LANDFALL_HEAP": heap})
            self.says_once(job, cause)


if __name__ == "__main__":
    main()
