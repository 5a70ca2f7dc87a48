"""Programs under mpirun and Slurm."""

import contextlib
import os
import select
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from harness import BIN, GATHER, STEPPER, LaunchTest, main, wait_for
from suspension import LATE_RANK, SHORT_TIMEOUT, JoinTest

HERE = Path(__file__).resolve().parent
EXAMPLES = HERE.parents[1] / "examples" / "slurm"
MPIEXEC = [HERE.parent / "mpi" / "with-open-input", "mpiexec.hydra", "-launcher", "fork"]
CALLS_AS_TWO_USERS = """
import os, socket
def call(variable, user):
    os.seteuid(user)
    line = socket.socket()
    os.seteuid(0)
    line.settimeout(30)
    line.connect(("127.0.0.1", int(os.environ[variable].split(":")[-1])))
    return line
for variable in ("PMIX_SERVER_URI4", "PMI_PORT"):
    print(call(variable, 65534).recv(1))
own = call("PMI_PORT", 0)
own.sendall(b"cmd=initack pmiid=0\\ncmd=finalize\\n")
print(own.makefile().read())
"""
# Rank 1 disconnects from PMIx, as MPI_Finalize does, while the others wait for it in their join.
DISCONNECTS_LATE = f"""
{GATHER} gather=1 await_file=joining.0@1 await_file=joining.2@1 sleep=300ms@1 &&
  {GATHER} write=joining gather=3 joined say=joined
"""
# The shell stays, so that mpirun ends no other rank.
REPORTS_STATUS = ("sh", "-c", '"$@"; echo "exited with $?"; exec sleep 1h', "sh")


class OpenMpi(JoinTest):
    def environment(self):
        return {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
                "OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,vader",
                "OMPI_MCA_oob_tcp_if_include": "lo", "TMPDIR": str(self.folder)}

    def mpirun(self, *command, **variables):
        return self.start(os.environ["MPIRUN"], "--oversubscribe", "-np", 3, *command,
                          env={**self.environment(), **variables})

    def kill_all(self):
        """With a fence left open, mpirun can hang or crash in its own ending."""
        for pid in self.processes():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self.await_end_of_all()

    def ranks_fail(self, job, count):
        """For ranks that run under REPORTS_STATUS."""
        job.await_text("exited with", count)
        self.kill_all()
        self.assertEqual(job.text.count("exited with 1\n"), count, job.text)
        return job.text

    def test_forms_one_job_after_another(self):
        self.assertEqual(self.succeeds(self.mpirun(STEPPER, 3)).count("of 3 on 1 nodes"), 3)

    def test_a_job_goes_on_from_the_disk_after_sigterm(self):
        line = (BIN / "saving_rank", "restore", "save=3", "await_file=go")
        job = self.mpirun(*line, LANDFALL_CHECKPOINT_DIR="saved")
        job.await_text("saved 3")
        job.process.terminate()
        self.await_end_of_all()
        (self.folder / "go").touch()
        text = self.succeeds(self.mpirun(*line, LANDFALL_CHECKPOINT_DIR="saved"))
        self.assertEqual(text.count("restored 3 whole"), 3, text)

    def test_a_task_runs_two_programs_although_one_rank_ends_late(self):
        first = f"{GATHER} gather=1 joined sleep=2s@1 sleep=500ms"
        job = self.mpirun("sh", "-c", f"{first} && {STEPPER} 1", LANDFALL_STARTUP_TIMEOUT="20s")
        self.assertEqual(self.succeeds(job).count("of 3 on 1 nodes"), 3)

    def test_a_rank_may_disconnect_while_the_others_join(self):
        text = self.succeeds(self.mpirun("sh", "-c", DISCONNECTS_LATE))
        self.assertEqual(text.count("of 3: joined"), 3, text)

    def test_a_lone_rank_joins_after_the_server_has_counted_it_out(self):
        # A crash while connected does what the server now and then does after a disconnection.
        job = self.start(os.environ["MPIRUN"], "-np", 1, "sh", "-c",
                         f"{GATHER} raise=9; {STEPPER} 2",
                         env={**self.environment(), "LANDFALL_STARTUP_TIMEOUT": "10s"})
        job.finish()
        self.assertIn("done: 0 of 1", job.text)

    def test_jobs_in_turn_go_on_after_the_server_has_counted_all_ranks_out(self):
        if "OMPI_MCA_orte_hnp_uri" not in self.succeeds(self.mpirun("env")):
            self.cannot_run("only Open MPI 4 can go on")
        program = BIN / "mpi_and_job"
        late = "echo ready; until [ $OMPI_COMM_WORLD_RANK != 1 -o -e go ]; do sleep 0.05; done"
        job = self.mpirun(program, "join", f"sh={program} vanish", "landfall",
                          *["leave", "join"] * 3, "landfall", "leave",
                          f"sh={late}", "join", "leave", LANDFALL_STARTUP_TIMEOUT="10s")
        # The ranks now do without fences. That wait must not count a suspension either.
        self.suspend_in_the_join([job], timeout=10)
        self.assertEqual(self.succeeds(job).count(": sum 3\n"), 6, job.text)

    def test_ranks_end_once_mpirun_is_killed(self):
        job = self.mpirun("sh", "-c", f"{STEPPER} >> $LAUNCH_LOG 2>&1; true")
        job.await_text("stepping", 3)
        job.process.kill()
        self.await_end_of_all()
        self.assertEqual(job.text.count("checkpoint written"), 3, job.text)

    def test_mpi_may_start_and_end_before_or_after(self):
        for steps in ("init join mpi landfall leave finalize",
                      "join init mpi landfall finalize leave",
                      "join leave join landfall leave init mpi finalize",
                      "init mpi finalize join landfall leave"):
            with self.subTest(steps):
                text = self.succeeds(self.mpirun(BIN / "mpi_and_job", *steps.split()))
                for rank in range(3):
                    self.assertEqual(text.count(f"{rank}: sum 3\n"), 2, text)

    def test_landfall_run_lets_mpi_start_and_end_before_or_after(self):
        for steps in ("init join_mpi mpi landfall leave finalize",
                      "join init mpi landfall finalize leave",
                      "init mpi finalize join landfall leave"):
            with self.subTest(steps):
                job = self.launch("--nodes 3", BIN / "mpi_and_job", *steps.split(),
                                  env=self.environment())
                self.assertEqual(self.succeeds(job).count(": sum 3\n"), 6, job.text)

    def test_landfall_run_serves_mpi_only_to_its_own_user(self):
        if os.geteuid() != 0:
            self.cannot_run("only root can become another user")
        (self.folder / "rank.py").write_text(CALLS_AS_TWO_USERS)
        job = self.launch("", sys.executable, "rank.py")
        self.assertEqual(self.succeeds(job).split("\n")[:3], ["b''", "b''", "cmd=initack"])

    def test_a_death_between_leave_and_mpi_finalize_brings_a_restart_from_the_checkpoint(self):
        job = self.launch("--nodes 2 --max-restarts 1", "sh", "-c", '"$@"; exit', "sh",
                          BIN / "mpi_and_job", "init", "join_mpi", "count", "leave", "mpi",
                          "die_once", "mpi", "finalize", env=self.environment())
        self.assertEqual(self.succeeds(job).count("has counted to 2"), 2, job.text)

    def test_lone_worlds_under_landfall_run_are_refused(self):
        without_pmix = ("sh", "-c", 'unset $(env | grep -oE "^(PMI|OMPI_MCA_(ess|schizo))[^=]*"); '
                        'exec "$@"', "sh")
        job = self.launch("--nodes 2", *without_pmix, BIN / "mpi_and_job", "init", "join_mpi",
                          "landfall", "leave", "finalize", env=self.environment())
        self.assertNotEqual(job.finish(), 0, job.text)
        self.assertIn("started 2 ranks, but each would join a job of its own", job.text)
        self.assertNotIn("sum", job.text)

    def test_mpirun_ends_after_the_deadline(self):
        """Only one rank is in the fence, so PMIx cannot release that twice."""
        job = self.mpirun("sh", "-c", '[ $PMIX_RANK = 0 ] || exec sleep 1h; exec "$@"', "sh",
                          GATHER, "gather=1", LANDFALL_STARTUP_TIMEOUT="1s")
        self.assertEqual(job.finish(), 1, job.text)
        self.assertIn("did not join within 1s", job.text)

    def test_a_rank_that_has_exited_is_not_awaited(self):
        job = self.mpirun("sh", "-c", '[ $PMIX_RANK = 1 ] || exec "$@"', "sh", *REPORTS_STATUS,
                          GATHER, "gather=1", LANDFALL_STARTUP_TIMEOUT="1h",
                          OMPI_MCA_orte_allowed_exit_without_sync="1")
        self.assertRegex(self.ranks_fail(job, 2), r"rank 1 \(on .+\) (left without|did not) join")

    def test_the_deadline_names_the_missing_rank(self):
        job = self.mpirun(*REPORTS_STATUS, GATHER, "sleep=1h@1", "gather=1",
                          LANDFALL_STARTUP_TIMEOUT="4s")
        self.assertRegex(self.ranks_fail(job, 2), r"rank 1 \(on .+\) did not join within 4s")

    def test_a_suspension_in_the_join_makes_nobody_late(self):
        self.succeeds(self.suspend_in_the_join(
            [self.mpirun(*LATE_RANK, LANDFALL_STARTUP_TIMEOUT=SHORT_TIMEOUT)])[0])

    def test_a_second_try_that_fails_names_the_first(self):
        job = self.mpirun(GATHER, "sleep=1h@1", "try_gather", "try_gather", "sleep=1h",
                          LANDFALL_STARTUP_TIMEOUT="1s")
        job.await_text("rank 0 of 3", 2)
        self.kill_all()
        first, second = (line for line in job.text.splitlines() if "rank 0 of 3" in line)
        self.assertNotIn("tried again", first)
        self.assertIn("tried again after a failed start-up", second)

    def test_ranks_in_the_wildcards_fence_of_another_library_are_named(self):
        job = self.mpirun(*REPORTS_STATUS, GATHER, "gather=1", ":", "-np", 2, BIN / "pmix_stranger",
                          "wildcard", LANDFALL_STARTUP_TIMEOUT="6s")
        self.assertRegex(self.ranks_fail(job, 3), r"ranks 3[-,]4 \(on .+\) did not join")

    def test_ranks_in_the_fence_of_another_library_are_named(self):
        job = self.mpirun(*REPORTS_STATUS, GATHER, "gather=1", ":", "-np", 2, BIN / "pmix_stranger",
                          LANDFALL_STARTUP_TIMEOUT="6s")
        self.assertRegex(self.ranks_fail(job, 3),
                         r"ranks 3[-,]4 \(on .+\) did not join\. Do all ranks start Landfall")


class Mpich(JoinTest):
    def mpiexec(self, *command, **variables):
        return self.start(*MPIEXEC, "-np", 3, *command, env=variables)

    def test_forms_one_job_after_another(self):
        self.assertEqual(self.succeeds(self.mpiexec(STEPPER, 3)).count("of 3 on 1 nodes"), 3)

    def test_gathers_every_length_and_byte(self):
        self.succeeds(self.mpiexec(GATHER, "gather=20", "joined"))

    def test_gathers_through_the_ranks_that_merge_values(self):
        for ranks in (9, 67):
            self.succeeds(self.start(*MPIEXEC, "-np", ranks, GATHER, "gather=2", "joined"))

    def build_mpi_and_job(self):
        program = self.folder / "mpi_and_job"
        self.succeeds(self.start(
            "mpicxx.mpich", "-std=c++20", HERE / "mpi_and_job.cpp", f"-I{HERE.parents[1]}/include",
            f"-L{BIN}/../lib", f"-Wl,-rpath,{BIN}/../lib", "-llandfall", "-o", program))
        return program

    def test_mpi_may_start_before_or_after(self):
        program = self.build_mpi_and_job()
        for steps in ("init join mpi landfall leave finalize",
                      "join init mpi landfall finalize leave",
                      "join leave join landfall leave init mpi finalize"):
            with self.subTest(steps):
                text = self.succeeds(self.mpiexec(program, *steps.split(), UCX_TLS="self,sm"))
                self.assertEqual(text.count(": sum 3\n"), 6, text)
        job = self.mpiexec(program, "init", "finalize", "join", UCX_TLS="self,sm")
        self.assertNotEqual(job.finish(), 0)
        self.assertIn("join before MPI_Finalize", job.text)

    def test_a_failure_ends_the_ranks_that_are_stuck(self):
        for steps in ("raise=19@1 blame=1 exit=4", "raise=19@1 blame=1", "exit=7@0 sleep=1h",
                      "left raise=19@1 blame=1 exit=4"):
            with self.subTest(steps):
                job = self.mpiexec(GATHER, "say=started", "gather=1", "joined", *steps.split())
                self.assertNotEqual(job.finish(), 0, job.text)
                self.assertIn("started", job.text)
                self.await_end_of_all()

    def test_a_start_that_has_timed_out_cannot_be_tried_again(self):
        # The others' second tries would open the first barrier without rank 1.
        job = self.mpiexec(GATHER, "sleep=1h@1", "try_gather", "try_gather", "sleep=1h",
                           LANDFALL_STARTUP_TIMEOUT="2s")
        job.await_text("rank 0 of 3", 2)
        job.process.terminate()
        self.await_end_of_all()
        self.assertIn("rank 0 of 3: cannot join again", job.text)

    def test_a_program_that_recovers_with_a_second_job_succeeds(self):
        self.succeeds(self.mpiexec(GATHER, "gather=1", "joined", "blame=0", "joined", "left"))

    def test_a_job_that_is_left_after_an_abort_is_a_recovery_beside_any_other(self):
        program = self.build_mpi_and_job()
        for steps in ("join swap join abort leave join leave swap leave",
                      "join swap join abort leave swap leave",
                      "join abort swap join leave swap leave"):
            with self.subTest(steps):
                self.succeeds(self.mpiexec(program, *steps.split()))
        job = self.mpiexec(program, *"join swap join leave swap abort leave".split())
        self.assertNotEqual(job.finish(), 0, job.text)
        self.await_end_of_all()

    def kill_the_last_engine(self):
        # That of a job that has been left ends a little later.
        wait_for(lambda: len(self.processes("landfall-engine")) == 1, "one engine to be left")
        with open(os.pidfd_open(*self.processes("landfall-engine"))) as engine:
            signal.pidfd_send_signal(engine.fileno(), signal.SIGKILL)
            wait_for(lambda: select.select([engine], [], [], 0)[0], "the end of all its threads")

    def test_a_failure_that_is_noticed_late_counts_only_if_it_came_after_the_recovery(self):
        program = self.build_mpi_and_job()
        fault = "sh=echo waiting; until [ -e go ]; do sleep 0.05; done"
        recovery = "swap join leave swap".split()
        for steps, is_well in (([fault, *recovery], True), ([*recovery, fault], False)):
            with self.subTest(steps):
                job = self.mpiexec(program, "join", *steps, "leave")
                job.await_text("waiting", 3)
                self.kill_the_last_engine()
                (self.folder / "go").touch()
                self.assertEqual(job.finish() == 0, is_well, job.text)
                self.await_end_of_all()
                (self.folder / "go").unlink()

    def test_a_suspension_in_the_join_makes_nobody_late(self):
        self.succeeds(self.suspend_in_the_join(
            [self.mpiexec(*LATE_RANK, LANDFALL_STARTUP_TIMEOUT=SHORT_TIMEOUT)])[0])

    def test_survivors_that_exit_keep_what_they_wrote(self):
        job = self.mpiexec(GATHER, "gather=1", "joined", "blame=0", "write=out", "exit=4")
        self.assertNotEqual(job.finish(), 0, job.text)
        self.assertEqual([path.read_text() for path in self.folder.glob("out.*")], ["written"] * 3)

    def test_a_later_job_of_more_ranks_keeps_the_timeline_of_the_first(self):
        steps = "init join_two landfall leave mpi join_mpi landfall leave finalize"
        self.succeeds(self.mpiexec(self.build_mpi_and_job(), *steps.split(), UCX_TLS="self,sm",
                                   LANDFALL_TIMELINE="steps.json"))
        for name, ranks in (("steps.json", 2), ("steps.job2.json", 3)):
            self.assertEqual((self.folder / name).read_text().count("allreduce commit"), ranks)

    def test_the_next_run_in_a_container_replaces_the_timeline(self):
        container = ["unshare", "--map-root-user", "--pid", "--fork", "--mount-proc"]
        if self.start(*container, "true").finish() != 0:
            self.cannot_run("cannot make a PID namespace")
        mpiexec = [*MPIEXEC, "-np", 1]
        for command in (container + mpiexec, mpiexec + container):
            for _ in range(2):
                self.succeeds(self.start(*command, STEPPER, 1,
                                         env={"LANDFALL_TIMELINE": "steps.json"}))
                (path,) = self.folder.glob("steps*")
                self.assertEqual(path.name, "steps.json")

    def test_ranks_on_hosts_of_their_own_never_run_alone(self):
        job = self.mpiexec("-pmi-port", "-iface", "lo", "-hosts", "127.0.0.2,127.0.0.3,127.0.0.4",
                           GATHER, "say=running")
        self.assertNotEqual(job.finish(), 0, job.text)
        self.assertIn("cannot find the other ranks", job.text)
        self.assertNotIn("of 1", job.text)

    def test_the_deadline_holds(self):
        job = self.mpiexec(GATHER, "sleep=1h@1", "gather=1", LANDFALL_STARTUP_TIMEOUT="1s")
        self.assertNotEqual(job.finish(), 0)
        self.assertIn("did not join within 1s", job.text)


class Strangers(LaunchTest):
    def test_a_pmi_launcher_without_its_socket_is_refused(self):
        job = self.start(STEPPER, 1, env={"PMI_FD": "1", "PMI_RANK": "0", "PMI_SIZE": "2",
                                          "MPI_LOCALNRANKS": "2"})
        self.assertNotEqual(job.finish(), 0)
        self.assertIn("without its socket", job.text)

    def start_with(self, variables):
        return self.start(GATHER, "say=running",
                          env=dict(each.split("=") for each in variables.split()))

    def test_a_rank_that_is_alone_on_its_host_is_refused(self):
        for variables in ("PMI_PORT=host:1 PMI_ID=0 MPI_LOCALNRANKS=1",
                          "LOCAL_WORLD_SIZE=1 WORLD_SIZE=2 RANK=0", "WORLD_SIZE=2 RANK=0",
                          "PALS_LOCAL_SIZE=1 PALS_RANKID=0", "ALPS_APP_PE=0"):
            with self.subTest(variables):
                self.fails(self.start_with(variables), "cannot find the other ranks")

    def test_the_only_rank_of_any_launcher_runs(self):
        for variables in ("LOCAL_WORLD_SIZE=1 WORLD_SIZE=1 RANK=0", "WORLD_SIZE=2",
                          "PALS_LOCAL_SIZE=1 PALS_RANKID=0 PMI_SIZE=1"):
            with self.subTest(variables):
                self.assertIn("rank 0 of 1", self.succeeds(self.start_with(variables)))

    def test_a_pmix_launcher_that_is_gone_is_refused(self):
        job = self.start(STEPPER, 1, env={"PMIX_NAMESPACE": "gone", "PMIX_RANK": "0"})
        self.assertNotEqual(job.finish(), 0)
        self.assertIn("through PMIx", job.text)


class SlurmTest(LaunchTest):
    def in_slurm(self, script):
        if not all(shutil.which(program) for program in ("slurmctld", "slurmd", "sbatch")):
            self.cannot_run("Slurm is not installed")
        probe = subprocess.run(["unshare", "--net", "--mount", "true"], check=False)
        if os.geteuid() != 0 or probe.returncode != 0:
            self.cannot_run("a private Slurm needs root and namespaces")
        batch = 'batch() { sbatch --wait --output=out -N2 --ntasks-per-node=2 "$@"; cat out; }\n'
        env = {"PATH": f"{BIN}:{os.environ['PATH']}", "LANDFALL_RUN_ID": ""}
        return self.succeeds(self.start(HERE / "with_slurm.sh", "bash", "-c", batch + script,
                                        env=env))


class Slurm(SlurmTest):
    def test_the_example_with_pmix(self):
        text = self.in_slurm(f"batch {EXAMPLES}/job.sbatch stepping_rank 2")
        self.assertEqual(text.count("of 4 on"), 4, text)

    def test_a_rank_may_disconnect_while_those_of_two_nodes_join(self):
        (self.folder / "task").write_text(DISCONNECTS_LATE)
        text = self.in_slurm("LANDFALL_STARTUP_TIMEOUT=20s srun -N2 -n4 --mpi=pmix sh task")
        self.assertEqual(text.count("of 4: joined"), 4, text)

    def test_the_example_without_pmix(self):
        text = self.in_slurm(f"batch {EXAMPLES}/without_pmix.sbatch stepping_rank 2")
        self.assertEqual(text.count("of 4 on 2 nodes"), 4, text)

    def test_the_example_with_a_spare_outlives_a_launcher(self):
        # The first rank kills its launcher's keeper, and with it the node that the others called.
        rank = "[ $LANDFALL_RANK$LANDFALL_RESTARTS = 00 ] && K=$PPID"
        steps = "save=3#0 barrier#0 raise=9@0#0 barrier#0 restore#1"
        text = self.in_slurm(
            f"sbatch --wait --output=out -N3 --ntasks-per-node=2 {EXAMPLES}/with_spare.sbatch "
            f"sh -c '{rank}; saving_rank {steps} || kill -9 $K'; "
            "status=$?; cat out; exit $status")
        self.assertIn("launcher 2 replaces launcher 0 as node 0", text)
        self.assertEqual(text.count("restored 3 whole"), 4, text)

    def test_the_example_with_a_spare_restarts_an_mpi_program(self):
        if not (BIN / "mpi_and_job").exists():
            self.cannot_run("there is no MPI")
        # The first rank kills its launcher's keeper, while the others wait for it in MPI.
        (self.folder / "fault").write_text(
            "[ $LANDFALL_RANK$LANDFALL_RESTARTS != 00 ] || "
            "{ kill -9 $(ps -o ppid= -p $PPID); sleep 60; }")
        text = self.in_slurm(
            f"sbatch --wait --output=out -N3 --ntasks-per-node=2 {EXAMPLES}/with_spare.sbatch "
            "mpi_and_job init join_mpi 'sh=. ./fault' mpi leave finalize; "
            "status=$?; cat out; exit $status")
        self.assertIn("launcher 2 replaces launcher 0 as node 0", text)
        self.assertEqual(text.count(": sum 6"), 4, text)

    def test_the_example_with_a_spare_outlives_a_signal_that_its_ranks_handle(self):
        text = self.in_slurm(
            f"sbatch --wait --output=out -N3 --ntasks-per-node=1 {EXAMPLES}/with_spare.sbatch "
            "gather_rank block say=ready await_signal & "
            'until [ "$(grep -cs ready out)" = 2 ]; do sleep 0.1; done; '
            "scancel --signal=USR1 1; wait $!; status=$?; cat out; exit $status")
        self.assertEqual(text.count("signal 10"), 2, text)

    def test_the_example_that_queues_itself_again_goes_on_from_the_disk(self):
        (self.folder / "task").write_text(
            "LANDFALL_JOB=sea exec saving_rank restore save=3 await_file=go$SLURM_RESTART_COUNT")
        # Slurm would hold the job back for two minutes.
        text = self.in_slurm(
            f"touch go1 out; sbatch -o out -N2 --ntasks-per-node=2 {EXAMPLES}/until_done.sbatch "
            "sh task; until grep -q 'saved 3' out; do sleep 0.1; done; scancel -b -s USR1 1; "
            "until scontrol show job 1 | grep -E 'JobState=(COMPLETED|FAILED)'; do "
            "scontrol update job=1 StartTime=now 2> /dev/null; sleep 0.2; done; cat out")
        self.assertIn("JobState=COMPLETED", text)
        self.assertEqual(text.count("restored 3 whole"), 4, text)

    def test_the_examples_pass_on_a_large_input(self):
        (self.folder / "input").write_bytes(bytes(30_000_000))
        (self.folder / "task").write_text(
            '[ "$LANDFALL_RANK" = 0 ] && timeout 20 wc -c; exec stepping_rank 1')
        text = self.in_slurm("; ".join(f"batch -N3 -i input {EXAMPLES}/{name}.sbatch sh task"
                                       for name in ("without_pmix", "with_spare")))
        self.assertEqual(text.count("30000000\n"), 2, text)

    def test_the_example_with_pmix_gives_a_large_input_to_rank_0(self):
        (self.folder / "input").write_bytes(bytes(30_000_000))
        # srun finds a program in the working folder, and a shell does not.
        (self.folder / "task").write_text(
            '#!/bin/sh\n[ $SLURM_PROCID = 0 ] && timeout 20 wc -c; exec stepping_rank 1')
        (self.folder / "task").chmod(0o755)
        text = self.in_slurm(f"batch -i input {EXAMPLES}/job.sbatch task")
        self.assertEqual((text.count("30000000\n"), text.count("of 4 on")), (1, 4), text)

    def test_the_example_with_pmix_gives_the_input_to_all_ranks_on_request(self):
        (self.folder / "input").write_bytes(bytes(110_000))
        text = self.in_slurm(f"batch -i input {EXAMPLES}/job.sbatch --input=all wc -c")
        self.assertEqual(text.count("110000\n"), 4, text)

    def test_the_examples_pass_on_an_input_that_has_no_name(self):
        (self.folder / "input").write_bytes(bytes(110_000))
        text = self.in_slurm("; ".join(
            f"cp input gone; {{ rm gone; salloc -N3 --ntasks-per-node=1 "
            f"bash {EXAMPLES}/{name}.sbatch wc -c; }} < gone"
            for name in ("job", "without_pmix", "with_spare")))
        self.assertEqual(text.count("110000\n"), 3, text)

    def test_the_examples_pass_on_an_input_that_other_nodes_do_not_see(self):
        (self.folder / "submit").write_text(f"""
            mkdir own; mount -t tmpfs own own; head -c 110000 /dev/zero > own/input
            for name in job without_pmix with_spare; do
              salloc -N3 --ntasks-per-node=1 bash {EXAMPLES}/$name.sbatch wc -c < own/input
            done""")
        text = self.in_slurm("unshare --mount sh submit")
        self.assertEqual(text.count("110000\n"), 3, text)

    LAUNCHER = ("env LANDFALL_TOKEN=open-sesame landfall run --nodes 2 --rendezvous one:7400 "
                "--node-rank")

    def test_a_step_names_the_run_of_its_tasks_but_not_of_their_children(self):
        line = f"{self.LAUNCHER} $SLURM_NODEID stepping_rank 1"
        text = self.in_slurm(f"srun -N2 sh -c 'exec {line}' && "
                             f"! srun -N2 sh -c 'for run in 1 2; do {line}; done'")
        self.assertEqual((text.count("of 2 on 2"), text.count("needs --run-id")), (2, 4), text)

    def test_a_spare_from_a_second_step_joins_once_both_have_one_id(self):
        line = f"{self.LAUNCHER} $((SLURM_PROCID + FIRST)) --spare-nodes 1 --max-restarts 1"
        (self.folder / "job").write_text(f"""#!/bin/sh
            step() {{ srun --overlap -N$1 sh -c 'exec {line} --startup-timeout $T echo ran'; }}
            both() {{ FIRST=0 T=$1 step 2 & FIRST=2 T=$1 step 1; wait; }}
            both 5s; echo named; export LANDFALL_RUN_ID=job-$SLURM_JOB_ID; both 1m""")
        apart, named = self.in_slurm("sbatch --wait --output=out -N3 job; cat out").split("named")
        self.assertRegex(apart, r"is in run slurm-1-0-\d, and this is run slurm-1-0-\d")
        self.assertEqual((apart.count("ran\n"), named), (0, "\nran\nran\n"))

    def test_a_batch_script_needs_no_srun(self):
        text = self.in_slurm(
            "batch --wrap 'stepping_rank 1; landfall run --nodes 3 stepping_rank 1'")
        self.assertEqual((text.count("0 of 1 on"), text.count("of 3 on 3 nodes")), (1, 3), text)

    def test_one_command_uses_the_allocation_and_ends_its_steps_if_it_is_killed(self):
        (self.folder / "job").write_text("""
            landfall run --nodes 2 sh -c 'echo on $SLURMD_NODENAME; exec sleep 1000' > on &
            until [ "$(grep -c on on)" = 2 ]; do sleep 0.1; done
            kill -KILL $!; while pgrep 'landfall|srun'; do sleep 0.1; done; sort -u on""")
        self.assertRegex(self.in_slurm("salloc -N3 sh job"), r"on \w+\non \w+\n")

    def test_one_command_ignores_how_the_user_redirects_srun(self):
        settings = "SLURM_LABELIO=1 SLURM_DEBUG=2 SLURM_STDOUTMODE=out SLURM_STDINMODE=none"
        text = self.in_slurm(f"salloc -N2 env {settings} landfall run stepping_rank 1")
        self.assertEqual(text.count("of 2 on"), 2, text)

    def test_a_task_runs_two_programs(self):
        twice = "srun -N2 -n4 --mpi=pmix sh -c 'stepping_rank 2 && stepping_rank 1'"
        text = self.in_slurm(f"{twice} && PMIX_MCA_gds=hash {twice}")
        self.assertEqual(text.count("of 4 on"), 16, text)

    def test_survivors_of_a_crash_have_time_for_a_checkpoint(self):
        (self.folder / "task").write_text("""
            [ $SLURM_PROCID = 3 ] || exec stepping_rank
            stepping_rank > victim &
            until grep -qs stepping victim; do sleep 0.1; done
            kill -KILL $!; rm victim; kill -KILL $$""")
        text = self.in_slurm("! srun -N2 -n4 --mpi=pmix --kill-on-bad-exit=0 sh task")
        self.assertEqual(text.count("checkpoint written"), 3, text)

    def test_srun_without_pmix_is_refused(self):
        text = self.in_slurm("! srun -n2 stepping_rank 1 && ! srun -n2 --mpi=pmi2 stepping_rank 1")
        self.assertEqual(text.count("cannot find the other ranks"), 4, text)


if __name__ == "__main__":
    main()
