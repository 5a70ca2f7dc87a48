"""MPI programs under `landfall run`, on machines that are network namespaces.

MPI_RANK is launched_rank.c and MPI_MODEL is mpi_halos.f90, as built for the MPI under test.
MPI_JOINER is finalize_in_job.cpp, and MPI_PRELOAD is liblandfall_mpi."""

import os
import re
import select
import signal
import subprocess
import time
from pathlib import Path

from harness import wait_for
from machines import MachinesTest, main_in_a_sandbox

RANK = os.environ["MPI_RANK"]
JOINER = os.environ["MPI_JOINER"]
PRELOAD = ("env", "LD_PRELOAD=" + os.environ["MPI_PRELOAD"])


class MpiTest(MachinesTest):
    NODES, SPARES = 2, 0

    def setUp(self):
        super().setUp()
        (self.folder / "tmp").mkdir()

    def start(self, *command, env=None, **options):
        return super().start(*command, env={"TMPDIR": str(self.folder / "tmp"), **(env or {})},
                             **options)

    def boot_all(self, steps, options="", wrapper=()):
        """Ranks 0 and 1 are on one machine, and rank 2 on another."""
        for machine in range(self.NODES):
            self.boot(machine, f"--ranks-per-node 2,1 {options}", *wrapper, RANK, *steps.split())
        return list(self.launchers.values())

    def rank(self, number, program=RANK):
        return self.processes(Path(program).name[:15], rank=number)[0]

    def assert_no_files_are_left(self):
        files = os.listdir("/dev/shm") + os.listdir(self.folder / "tmp")
        # A launcher that was killed keeps its vote for its successor.
        kept = ("landfall-vote", "landfall-run-")
        self.assertEqual([name for name in files if not name.startswith(kept)], [])


class Starts(MpiTest):
    def test_the_nodes_of_one_machine_ignore_an_outer_launcher(self):
        outer = {"PMI_FD": "9", "PMI_RANK": "5", "PMI_SIZE": "6", "MPI_LOCALNRANKS": "1",
                 "PMIX_NAMESPACE": "slurm.pmix.1.0", "PMIX_RANK": "5", "PMIX_GDS_MODULE": "ds21",
                 "PMIX_HOSTNAME": "outer", "OMPI_COMM_WORLD_SIZE": "6", "OMPI_MCA_ess": "env"}
        job = self.launch("--nodes 3", "sh", "-c", f"env; {RANK} init describe finalize", env=outer)
        text = self.succeeds(job)
        for rank in range(3):
            self.assertIn(f"{rank} is rank {rank} of 3, 3 on its node, sum 3", text)
        for name, value in outer.items():
            self.assertNotIn(f"{name}={value}\n", text)
        self.assert_no_files_are_left()

    def test_machines_form_one_world_for_each_program_in_turn(self):
        jobs = self.boot_all("init describe finalize", wrapper=("sh", "-c", '"$@" && "$@"', "sh"))
        text = "".join(map(self.succeeds, jobs))
        for rank, neighbours in enumerate((2, 2, 1)):
            line = f"{rank} is rank {rank} of 3, {neighbours} on its node, sum 3"
            self.assertEqual(text.count(line), 2, text)

    def test_the_deadline_names_a_rank_that_does_not_call_mpi_init(self):
        job = self.launch("--nodes 2 --startup-timeout 500ms", RANK, "await@1", "init")
        self.fails(job, "rank 1 (node 1) did not call MPI_Init within")

    def test_a_rank_that_exits_before_mpi_init_fails_the_others(self):
        for job in self.boot_all("exit@2 init receive"):
            self.fails(job, "MPI cannot go on: rank 2 (node 1) exited with status 0")


class Endings(MpiTest):
    """The other ranks wait in MPI_Recv, where no error reaches them."""

    def test_mpi_abort_gives_the_job_its_status(self):
        for wrapper in ((), PRELOAD):
            first, second = self.boot_all("init describe abort@2 receive", wrapper=wrapper)
            self.fails(first, "rank 2")
            self.fails(second, "rank 2 (node 1) called MPI_Abort with status 7", status=7)
        self.assertNotIn("MPI_Abort returned", self.text)
        self.assert_no_files_are_left()

    def test_mpi_abort_names_the_status_that_the_job_gets(self):
        # A lone rank of MPICH exits without a word to PMI.
        job = self.launch("--nodes 2", RANK, "init", "describe", "abort256@1", "receive")
        self.fails(job, "called MPI_Abort with status 1", status=1)

    def test_a_rank_that_stays_stopped_outside_a_job_is_a_failure(self):
        job = self.launch("--nodes 2 --startup-timeout 1h", "sh", "-c", '"$@"; exit', "sh",
                          RANK, "init", "stop@1", "receive")
        self.fails(job, "rank 1 (node 1) uses MPI, and has been stopped for 4s")

    def test_also_with_restarts_or_several_launchers(self):
        job = self.launch("--nodes 2 --max-restarts 1 --startup-timeout 1h",
                          RANK, "init", "stop@1", "receive")
        self.fails(job, "rank 1 (node 1) uses MPI, and has been stopped for 4s")
        for job in self.boot_all("init stop@1 receive", "--startup-timeout 1h"):
            self.fails(job, "rank 1 (node 0) uses MPI, and has been stopped for 4s")

    def test_a_wrapper_that_has_loaded_mpi_hides_no_stopped_rank(self):
        library = re.search(r"/\S*/libmpi\S*", subprocess.check_output(["ldd", RANK], text=True))
        job = self.launch("--nodes 2 --startup-timeout 1h", "env", "LD_PRELOAD=" + library[0],
                          "sh", "-c", '"$@"; exit', "sh", RANK, "init", "stop@1", "receive")
        self.fails(job, "rank 1 (node 1) uses MPI, and has been stopped for 4s")

    def test_ranks_that_are_all_stopped_get_the_startup_timeout(self):
        job = self.launch("--nodes 1 --startup-timeout 8s", RANK, "init", "stop")
        self.fails(job, "uses MPI, and has been stopped for 8")

    def test_short_pauses_do_not_add_up(self):
        job = self.launch("--nodes 1 --ranks-per-node 2", RANK, "init", "describe", "receive")
        job.await_text("sum 1", 2)
        rank = self.rank(1)
        times = Path(f"/proc/{rank}/schedstat")
        for _ in range(8):
            os.kill(rank, signal.SIGSTOP)
            time.sleep(1)
            before = times.read_text()
            os.kill(rank, signal.SIGCONT)
            wait_for(lambda: times.read_text() != before, "the rank to run")
        job.process.terminate()
        self.fails(job, "interrupted by SIGTERM")

    def test_an_exit_without_mpi_finalize_is_a_failure(self):
        job = self.launch("--nodes 2", RANK, *"init describe exit@1 receive".split())
        self.fails(job, "rank 1 (node 1) exited without MPI_Finalize")

    def test_whichever_process_of_the_launcher_is_killed_no_file_is_left(self):
        for name in ("landfall", "landfall-keeper", "landfall-pmi"):
            job = self.launch("--nodes 2", RANK, "init", "describe", "receive")
            job.await_text("sum 1", 2)
            os.kill(self.processes(name)[0], signal.SIGKILL)
            self.await_end_of_all()
            self.assert_no_files_are_left()
        self.fails(job, "MPI has lost its server")


class Cuts(MpiTest):
    def assert_a_cut_ends_all_ranks_in_time(self):
        ranks = [os.pidfd_open(self.rank(number)) for number in range(3)]
        self.cut(1)
        due = time.monotonic() + 5
        for rank in ranks:
            self.addCleanup(os.close, rank)
            self.assertTrue(select.select([rank], [], [], max(due - time.monotonic(), 0))[0])

    def test_a_cut_ends_ranks_that_wait_in_mpi_whatever_their_handler(self):
        jobs = self.boot_all("init handle@0 handle@2 describe receive", wrapper=PRELOAD)
        self.await_text("sum 3", 3)
        self.assert_a_cut_ends_all_ranks_in_time()
        self.fails(jobs[0], "node")
        self.fails(jobs[1], "node", "had to end rank 2")
        self.assert_no_files_are_left()

    def test_a_cut_soon_ends_ranks_that_use_only_mpi(self):
        for options in ("", "--max-restarts 1"):
            jobs = self.boot_all("init describe receive", options)
            jobs[0].await_text("sum 3", 2)
            jobs[1].await_text("sum 3")
            self.assert_a_cut_ends_all_ranks_in_time()
            for job in jobs:
                job.process.send_signal(signal.SIGINT)
                self.assertNotEqual(job.finish(), 0)
            self.heal(1)
        self.assertIn("uses MPI, and the machine of node 1 does not answer", self.text)


class Handlers(MpiTest):
    """With this grace, only the preload itself ends a rank."""

    def lose_a_rank(self, steps):
        job = self.launch("--nodes 2 --grace 1h", *PRELOAD, RANK, *steps.split())
        job.await_text("sum 1", 2)
        os.kill(self.rank(1), signal.SIGKILL)
        return job

    def test_the_default_handler_prints_the_cause_and_ends_the_process(self):
        # The copy has a handler, as those of many libraries do, but has carried no call.
        job = self.lose_a_rank("init handle unhandle dup handle describe receive")
        self.fails(job, "rank 1 (node 1) was killed by SIGKILL")
        self.assertIn("MPI_COMM_WORLD has failed: rank 1 on node 1 died", job.text)

    def test_the_handler_that_an_open_file_has_inherited_does_not_count(self):
        job = self.lose_a_rank("init handle write unhandle describe receive")
        self.fails(job, "rank 1 (node 1) was killed by SIGKILL")

    def test_a_full_pipe_keeps_no_rank_alive(self):
        self.fails(self.lose_a_rank("init clog describe receive"), "rank 1 (node 1) was killed")

    def test_mpi_errors_abort_ends_the_process_too(self):
        self.fails(self.lose_a_rank("init aborting describe receive"), "rank 1 (node 1) was killed")

    def test_no_call_of_the_file_layer_can_fail_unseen(self):
        job = self.launch("--nodes 2", *PRELOAD, "LANDFALL_MPI_REPORT=1", "OMPI_MCA_io=^ompio",
                          RANK, "init", "write", "finalize")
        self.assertIn("carried 0 of 0", self.succeeds(job))

    def test_the_default_handler_flushes_every_stream(self):
        self.fails(self.lose_a_rank("init note@0 describe receive"), "rank 1 (node 1) was killed")
        self.assertEqual((self.folder / "notes").read_text(), "a result")

    def test_a_program_with_its_own_handler_is_told_and_goes_on(self):
        job = self.lose_a_rank("init handle describe await gather exit")
        job.await_text("MPI_COMM_WORLD has failed: rank 1 on node 1 died")
        (self.folder / "go").touch()
        self.fails(job, "rank 1 (node 1) was killed by SIGKILL")
        self.assertIn("got the error", job.text)


class Finalizing(MpiTest):
    def test_alone_fails_the_ranks_that_wait_in_the_job(self):
        for interface, wrapper in (("c", ()), ("cpp", ()), ("c", PRELOAD)):
            job = self.launch("--nodes 3", *wrapper, JOINER, interface, "alone")
            self.fails(job)
            self.assertIn("MPI_Finalize", job.text)
            self.assertNotIn("has left", job.text)

    def test_together_leaves_the_job_usable(self):
        for interface in ("c", "cpp"):
            text = self.succeeds(self.launch("--nodes 3", JOINER, interface, "together"))
            self.assertEqual(text.count("has left"), 3, text)

    def test_after_the_job_is_restarted_if_a_launcher_returns_at_once(self):
        line = ("--max-restarts 1", JOINER, "c", "late")
        for machine in range(self.NODES):
            self.boot(machine, *line)
        self.await_text("has left", self.NODES)
        time.sleep(1)  # Until the launchers know.
        self.kill_launcher(self.launchers.pop(1))
        self.boot(1, *line)
        for job in self.launchers.values():
            self.succeeds(job)
        self.assertIn("restart 1 of 1", self.text)

    def test_after_the_job_is_no_step(self):
        job = self.launch("--nodes 2 --max-restarts 1 --step-timeout 2s", JOINER, "c", "late")
        job.await_text("has left", 2)
        time.sleep(4)
        (self.folder / "go").touch()
        self.assertNotIn("restart", self.succeeds(job))


class Restarts(MpiTest):
    NODES, SPARES = 3, 2

    def test_the_model_resumes_from_disk_after_all_machines_are_lost(self):
        model = os.environ["MPI_MODEL"]
        self.SPARES = 0

        def boot_all(last):
            for machine in range(self.NODES):
                self.boot(machine, f"--ranks-per-node 2,1,1 --checkpoint-dir {self.folder}/disk",
                          "env", "LANDFALL_JOB=waves", model, last)

        boot_all(1000000000)
        self.await_text("saved step")
        wait_for(lambda: list(self.folder.glob("disk/*/checkpoint-*/record")), "the disk")
        for machine in range(self.NODES):
            self.signal_all(machine, signal.SIGSTOP)
        for machine in range(self.NODES):
            self.kill(machine)
        last = max(map(int, re.findall(r"step (\d+)", self.text))) + 100
        boot_all(last)
        text = "".join(map(self.succeeds, self.launchers.values()))
        self.assertRegex(text, "begins after step [1-9]")
        undisturbed = self.succeeds(self.launch("--nodes 4", model, last))
        self.assertIn(re.findall("result of 4 ranks: .{16}", undisturbed)[0], text)

    def test_the_model_loses_a_rank_a_node_and_the_first_host(self):
        model = os.environ["MPI_MODEL"]
        # The model cannot finish until the test has seen how far it got, and has named its end.
        steps = self.folder / "steps"
        steps.write_text("1000000000")
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, "--ranks-per-node 2,1,1 --max-restarts 3",
                      "sh", "-c", f"LANDFALL_JOB=waves exec {model} $(cat steps)")

        def await_checkpoint_of(attempt):
            self.await_text("begins after step", attempt)
            self.await_text("saved step", self.text.count("saved step") + 1)

        await_checkpoint_of(1)
        os.kill(self.rank(3, model), signal.SIGKILL)
        await_checkpoint_of(2)
        self.destroy(1)
        await_checkpoint_of(3)
        self.signal_all(0, signal.SIGSTOP)
        last = max(map(int, re.findall(r"saved step (\d+)", self.text))) + 25
        steps.write_text(str(last))
        self.destroy(0)
        for job in self.launchers.values():
            self.succeeds(job)

        text = self.text
        self.assertIn("launcher 3 replaces launcher 1", text)
        self.assertIn("launcher 4 replaces launcher 0", text)
        self.assertEqual(text.count("begins after step 0\n"), 1, text)
        undisturbed = self.succeeds(self.launch("--nodes 4", model, last))
        self.assertIn(re.findall("result of 4 ranks: .{16}", undisturbed)[0], text)
        self.assert_no_files_are_left()  # Later attempts have removed those of the lost nodes.


if __name__ == "__main__":
    main_in_a_sandbox()
