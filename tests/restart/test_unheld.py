"""A job of only some ranks keeps its checkpoints on disk alone, and the launchers hear of each."""

import re
import signal

from harness import BIN, main
from test_disk import DiskTest

MODEL = BIN / "changing_rank"


def restored(text):
    return [int(step) for step in re.findall(r"restored (\d+)", text)]


class Restarts(DiskTest):
    def options(self, restarts):
        return f"--nodes 2 --heap 1MiB --max-restarts {restarts} --checkpoint-dir {self.dir}"

    def test_an_older_checkpoint_in_memory_is_not_restored(self):
        text = self.succeeds(self.launch(self.options(3), MODEL, "aoaa"))
        self.assertEqual(restored(text), [0, 2, 4, 6], text)
        self.assertIn("restart 2 of 4 from what is on disk", text)
        self.assertIn("from step 6", text)

    def test_nor_by_launchers_that_had_no_rank_of_the_smaller_job(self):
        jobs = [self.launch_node(node, self.options(2), MODEL, "aoa") for node in range(2)]
        self.assertEqual(restored("".join(map(self.succeeds, jobs))), [0, 2, 4])

    def test_progress_gives_the_restarts_back(self):
        text = self.succeeds(self.launch(self.options(1), MODEL, "oooo"))
        self.assertEqual(restored(text), [0, 2, 4, 6], text)

    def test_another_program_is_refused(self):
        job = self.launch(self.options(1), "sh", "-c", "script=$LANDFALL_RANK.py; "
                          f"echo $LANDFALL_RESTARTS > $script; exec {MODEL} oo $script")
        self.fails(job)
        self.assertIn("built anew", job.text)
        self.assertEqual(restored(job.text), [0], job.text)


class FullDisks(DiskTest):
    def test_a_job_that_has_had_checkpoints_does_not_begin_afresh(self):
        (self.folder / "full").touch()
        job = self.launch(f"--nodes 2 --max-restarts 1 --checkpoint-dir {self.dir}", MODEL, "oo",
                          env={"LD_PRELOAD": str(BIN / "libfailing_disk.so")})
        self.fails(job)
        self.assertIn("has confirmed checkpoints that no launcher holds", job.text)
        self.assertEqual(restored(job.text), [0], job.text)


class GrowthTest(DiskTest):
    VARIABLES = {}

    def boot(self, node):
        return self.launch(f"--nodes 4 --min-nodes 3 --heap 1MiB --max-restarts 3 --checkpoint-dir "
                           f"{self.dir} --node-rank {node} --rendezvous 127.0.0.1:{self.port}",
                           MODEL, env={"LANDFALL_TOKEN": "open sesame", **self.VARIABLES})

    def shrink(self):
        jobs = [self.boot(node) for node in range(4)]
        for job in jobs[:2 if (self.folder / "pair").exists() else 1]:
            job.await_text("confirmed 2 ")
        self.kill_launcher(jobs.pop())
        # As MPI would end it. The job itself has no rank there.
        self.signal_all(self.processes("changing_rank"), signal.SIGKILL)
        jobs[0].await_text(" of 3\n", 2)
        return jobs

    def outlast_a_growth(self, job):
        """It is due a second after the return, and a step takes 20 ms or more."""
        job.await_text("confirmed", job.text.count("confirmed") + 200)

    def grows_and_loses_no_step(self, jobs):
        jobs[0].await_text("restored", 3)
        (self.folder / "end").touch()
        text = "".join(map(self.succeeds, jobs))
        self.assertIn("the job grows to 4 of 4 nodes", text)
        # The checkpoint at which the job stops does not return.
        last = int(re.findall(r"confirmed (\d+) of 3", text)[-1])
        self.assertEqual(restored(text)[-1], last + 1, text)


class Growth(GrowthTest):
    def test_it_grows_again_and_loses_no_step(self):
        self.grows_and_loses_no_step(self.shrink() + [self.boot(3)])

    def test_two_jobs_side_by_side_are_not_stopped_for_it(self):
        (self.folder / "pair").touch()
        (self.dir.parent / "air").mkdir()
        (self.folder / "air").symlink_to(self.dir.parent / "air")
        jobs = self.shrink()
        jobs[1].await_text(" of 3\n", 2)
        jobs.append(self.boot(3))
        self.outlast_a_growth(jobs[0])
        (self.folder / "end").touch()
        self.assertNotIn("machines have returned", "".join(map(self.succeeds, jobs)))


class GrowthOnFullDisks(GrowthTest):
    VARIABLES = {"LD_PRELOAD": str(BIN / "libfailing_disk.so")}

    def test_a_job_that_has_all_ranks_only_while_it_is_small_waits_for_the_disk(self):
        (self.folder / "all_of_3").touch()
        jobs = self.shrink()
        (self.folder / "full").touch()
        jobs.append(self.boot(3))
        self.outlast_a_growth(jobs[0])
        (self.folder / "full").unlink()
        self.assertEqual(jobs[0].text.count("restored"), 2, jobs[0].text)
        self.grows_and_loses_no_step(jobs)


if __name__ == "__main__":
    main()
