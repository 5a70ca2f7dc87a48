"""What --hosts must not lose: variables, a host's own settings, and output."""

import os
import signal
import sys
import time

from harness import GATHER, LANDFALL, main, status_of, wait_for
from test_hosts import SAVER, HostsTest


class Variables(HostsTest):
    def test_of_the_model_may_begin_as_those_of_ssh_do(self):
        job = self.on_hosts("--hosts a", "sh", "-c", "echo $SSH_FILE,$SSH_AUTH_SOCK",
                            env={"SSH_FILE": "height.nc", "SSH_AUTH_SOCK": "agent"})
        self.assertEqual(self.succeeds(job), "height.nc,\n")

    def test_of_a_machine_stay_its_own(self):
        (self.folder / "carry").write_text(
            '[ $1 = b ] && export LANDFALL_FAILURE_DOMAIN=B LANDFALL_PORT=2; shift; exec "$@"')
        show = ("sh", "-c", "echo $LANDFALL_RANK,$LANDFALL_FAILURE_DOMAIN,$LANDFALL_PORT")
        own = {"LANDFALL_FAILURE_DOMAIN": "A", "LANDFALL_PORT": "1"}
        for option, expected in ("", ["0,,1", "1,B,2"]), ("--port 3", ["0,,3", "1,B,3"]):
            job = self.on_hosts(f"--hosts a,b {option}", *show, env=own)
            self.assertEqual(sorted(self.succeeds(job).split()), expected)
        self.fails(self.on_hosts("--hosts a,b --failure-domain A", "true"), "one domain", status=2)

    def test_a_fraction_is_no_host(self):
        self.fails(self.on_hosts("--hosts a,2.5", "true"), "gives no number of ranks", status=2)


class Receipts(HostsTest):
    def test_errors_that_cannot_be_written_fail_the_job(self):
        job = self.in_shell("RUN sh -c 'echo warning >&2' 2< carry")
        self.assertEqual(job.finish(), 1, job.text)

    def test_no_checkpoint_follows_output_that_a_killed_command_has_lost(self):
        options = "--hosts a --checkpoint-dir disk"
        model = ("env", "LANDFALL_JOB=sea", SAVER, "block_sigterm", "restore")
        job = self.on_hosts(options, *model, "save=1", "wait_for_disk", "unfinished", "say=ready",
                            "await_sigterm", "say=lost", "save=2")
        job.await_text("ready")
        job.process.kill()
        self.await_end_of_all()
        self.assertIn("restored 1 whole", self.succeeds(self.on_hosts(options, *model)))

    def test_nor_is_a_run_finished_whose_results_it_has_lost(self):
        job = self.on_hosts("--hosts a --checkpoint-dir disk", "sh", "-c",
                            f"{SAVER} block_sigterm save=1 leave say=ready await_sigterm say=lost; "
                            f"{LANDFALL} finished; echo $? > answer")
        job.await_text("ready")
        job.process.kill()
        self.await_end_of_all()
        self.assertEqual([int((self.folder / "answer").read_text()),
                          self.start(LANDFALL, "finished", "disk").finish()], [1, 1])

    def test_also_if_a_filter_wrote_them_after_the_programs_exit(self):
        job = self.on_hosts("--hosts a --checkpoint-dir disk", "sh", "-c",
                            f"results=$({SAVER} save=1); trap told=yes TERM; echo ready; "
                            "until [ $told ]; do sleep 0.05; done; echo $results")
        job.await_text("ready")
        job.process.kill()
        self.await_end_of_all()
        self.assertEqual(self.start(LANDFALL, "finished", "disk").finish(), 1)

    def test_no_job_succeeds_whose_last_output_is_lost_with_a_connection(self):
        self.set_carrier('[ $1 = b ] && { shift; "$@" | LANDFALL_MACHINE=wire setsid cat; exit; }')
        job = self.on_hosts("--hosts a,b", GATHER, "block", "say=ready", "await_file=go@1",
                            "say=result@1")
        job.await_text("ready", 2)
        connection, = self.processes(machine="wire")
        os.kill(connection, signal.SIGSTOP)
        wait_for(lambda: status_of(connection, "State") == "T", "the connection's pause")
        (self.folder / "go").touch()
        wait_for(lambda: not self.processes("gather_rank"), "the ranks' end")
        os.kill(connection, signal.SIGKILL)
        self.fails(job, "the last output of node 1")

    def test_that_a_suspended_command_holds_up_are_no_hang(self):
        job = self.on_hosts("--hosts a,b --max-restarts 1 --step-timeout 4s", SAVER,
                            "save_until=go")
        job.await_text("saved")
        job.process.send_signal(signal.SIGTSTP)
        time.sleep(7)
        job.process.send_signal(signal.SIGCONT)
        (self.folder / "go").touch()
        self.assertNotIn("restart", self.succeeds(job))

    def test_a_carrier_may_drop_what_is_under_way_when_the_deputy_exits(self):
        (self.folder / "like_srun.py").write_text("""import os, subprocess, time
task = subprocess.Popen("sh", stdout=subprocess.PIPE)
while part := task.stdout.read1():
    time.sleep(0.05)
    if task.poll() is None:
        os.write(1, part)
""")
        self.set_carrier(f"exec {sys.executable} like_srun.py")
        self.assertEqual(self.succeeds(self.on_hosts("--hosts a", "echo", "result")), "result\n")


class Causes(HostsTest):
    def test_an_earlier_shutdown_is_not_blamed_for_a_crash(self):
        job = self.on_hosts("--hosts a,b,c --spare-nodes 1 --max-restarts 1", GATHER, "say=ready",
                            "await_file=go", "say=later", "sleep=1h")
        job.await_text("ready", 2)
        spare, = (pid for pid in self.processes(machine="c")
                  if status_of(pid, "PPid") == str(job.process.pid))
        os.kill(spare, signal.SIGTERM)
        wait_for(lambda: not status_of(spare, "State"), "the command to reap the spare")
        (self.folder / "go").touch()
        job.await_text("later", 2)
        for number in signal.SIGSTOP, signal.SIGKILL:
            for host in "ab":
                self.signal_host(host, number)
        self.fails(job, "all hosts are lost", status=1)


if __name__ == "__main__":
    main()
