"""One command that starts the launchers of many hosts. All of them are this machine."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time
import zlib
from pathlib import Path

from harness import (BIN, GATHER, LANDFALL, STEPPER, LaunchTest, environment_of, main, status_of,
                     wait_for)

SAVER = BIN / "saving_rank"
WHERE = ("sh", "-c", "echo $LANDFALL_RANK:$LANDFALL_NODE:$LANDFALL_MACHINE")


class HostsTest(LaunchTest):
    def setUp(self):
        super().setUp()
        self.set_carrier("")

    def set_carrier(self, script):
        """Like ssh, it gives the command to a shell in another folder and environment."""
        (self.folder / "carry").write_text(
            f'{script}\nhost=$1; shift; cd /; exec env -i PATH=/usr/bin:/bin '
            'LAUNCH_TEST=$LAUNCH_TEST LANDFALL_MACHINE=$host $(env | grep SAN_OPTIONS=) '
            'sh -c "exec $*"')

    def on_hosts(self, options, *command, env=None, **keywords):
        """The names mean nothing to a name server, so none is asked."""
        return self.start(LANDFALL, "run", "--launch-with", "sh carry", *options.split(),
                          "--rendezvous", f"127.0.0.1:{self.port}", "--", *command,
                          env={"LANDFALL_RUN_ID": "", "LANDFALL_NO_CHECKPOINT_DIR": "",
                               "LANDFALL_DIFFERENT_COMMANDS": "", **(env or {})}, **keywords)

    def in_shell(self, script):
        run = f"{LANDFALL} run --launch-with 'sh carry' --hosts 127.0.0.1,localhost"
        return self.start("bash", "-o", "pipefail", "-c", script.replace("RUN", run))

    def signal_host(self, host, number):
        for pid in self.processes(machine=host):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def deputy(self, job, host):
        found, = (pid for pid in self.processes(machine=host)
                  if status_of(pid, "PPid") == str(job.process.pid))
        return found

    def kill_host(self, host):
        self.signal_host(host, signal.SIGSTOP)
        self.signal_host(host, signal.SIGKILL)

    def tearDown(self):
        """A launcher whose carrier was killed needs a moment to end its ranks."""
        with contextlib.suppress(AssertionError):
            if all(started.is_awaited for started in self.started):
                wait_for(lambda: not self.processes(), "the end of all processes")
        super().tearDown()


class Lists(HostsTest):
    def layout(self, options, **keywords):
        return " ".join(sorted(self.succeeds(self.on_hosts(options, *WHERE, **keywords)).split()))

    def test_give_the_layout_that_options_leave_open(self):
        for options, expected in (
                ("--hosts a,b:2", "0:0:a 1:1:b 2:1:b"),
                ("--hosts fd00::1,[fd00::2]:2,::3", "0:0:fd00::1 1:1:fd00::2 2:1:fd00::2 3:2:::3"),
                ("--hosts a,a", "0:0:a 1:1:a"),
                ("--hosts r[1-1]n[09-10,3]", "0:0:r1n09 1:1:r1n10 2:2:r1n3"),
                ("--hosts a:9,b,c --ranks-per-node 1,2", "0:0:a 1:1:b 2:1:b"),
                ("--hosts a,b,c --nodes 1", "0:0:a"),
                ("--hosts a,b,c --spare-nodes 1 --max-restarts 1", "0:0:a 1:1:b")):
            self.assertEqual(self.layout(options), expected, options)

    def test_in_files_have_many_forms(self):
        plain = "# Küche\na slots=2\n\nb"
        texts = (plain, "a:2\nb:1\n", "a\nb\na\n", " a\t2 # two\nb,\n", "a,a,b",
                 "a slots = 2 max_slots=8\nb\u00a0slots=1", plain.replace("\n", "\r"),
                 "host,slots\na,2\nb,1\n", '"Node name";"CPUs"\na;2\nb;1\n')
        windows = plain.replace("\n", "\r\n")
        for content in (*(text.encode() for text in texts),
                        *(windows.encode(name) for name in ("utf-8-sig", "utf-16", "cp1252"))):
            (self.folder / "hosts").write_bytes(content)
            self.assertEqual(self.layout("--hostfile hosts"), "0:0:a 1:0:a 2:1:b", content)

    def test_in_a_file_are_read_only_by_the_command(self):
        (self.folder / "hosts").write_text("a\nb\n")
        self.set_carrier("rm -f hosts")
        self.assertEqual(self.layout("--hostfile hosts"), "0:0:a 1:1:b")

    def test_that_are_wrong_start_nothing(self):
        self.set_carrier("touch called")
        (self.folder / "empty").write_text("# a\n")
        (self.folder / "bad").write_text("a\r\nb slot=2\r\n")
        for options, cause in (
                ("--hosts ,", "names no host"),
                ("--hosts a,-oProxyCommand", "is not a host name"),
                ("--hosts a,$(b)", "is not a host name"),
                ("--hosts fe80::1", "is link-local"),
                ("--hosts fd00:::1", "is not a host name or an address"),
                ("--hosts [fd00::1]2", "gives no number of ranks"),
                ("--hosts a:0", "'a:0' gives no number of ranks"),
                ("--hosts n[3-1]", "runs backwards"),
                ("--hosts n[1-2", "lacks a ']'"),
                ("--hosts n[1-9999][1-9999]", "too many hosts"),
                ("--hosts a,b --nodes 2 --spare-nodes 1", "needs 3 hosts"),
                ("--hosts a,b,c --spare-nodes 1", "needs --max-restarts"),
                ("--hosts a --node-rank 0", "excludes"),
                ("--hostfile missing", "No such file"),
                ("--hostfile .", "Is a directory"),
                ("--hostfile empty", "names no host"),
                ("--hostfile bad", "bad, line 2: 'slot=2' is not understood"),
                ("", "--launch-with requires --hosts")):
            self.fails(self.on_hosts(options, "true"), cause, status=2)
        self.assertFalse((self.folder / "called").exists())

    def test_come_from_an_allocation_but_not_for_its_tasks(self):
        slurm = {"SLURM_JOB_NODELIST": "n[1-2],m", "SLURM_TASKS_PER_NODE": "1(x2),2",
                 "SLURM_NTASKS": "4"}
        self.assertIn("0:0:n1 1:1:n2 2:2:m 3:2:m", self.layout("", env=slurm))
        self.assertEqual(self.layout("--nodes 3", env=slurm), "0:0:n1 1:1:n2 2:2:m")
        for options, step in (("", "0"), ("--hosts localhost", "")):
            job = self.launch(options, *WHERE, env={**slurm, "SLURM_STEP_ID": step})
            self.assertEqual(self.succeeds(job), "0:0:\n")


class Starts(HostsTest):
    def test_pass_on_the_end_of_an_allocation(self):
        self.set_carrier("unset SLURM_JOB_END_TIME")
        job = self.on_hosts("--hosts a", "printenv", "SLURM_JOB_END_TIME",
                            env={"SLURM_JOB_END_TIME": "12345"})
        self.assertIn("12345", self.succeeds(job))

    def test_pass_on_options_arguments_variables_and_the_folder(self):
        self.set_carrier("printf 'Welcome!\\nno end of line'")
        script = 'echo "$PWD|$1|$2|$MINE|$LANDFALL_HEAP|$SSH_TTY|$LANDFALL_TOKEN"'
        job = self.on_hosts("--hosts a,b --heap 3MiB", "sh", "-c", script, "sh", "it's $x", "",
                            env={"MINE": "a=b c", "SSH_TTY": "here"})
        self.assertEqual(self.succeeds(job), f"{self.folder}|it's $x||a=b c|3MiB||\n" * 2)

    def test_side_by_side_choose_their_own_ports(self):
        text = self.succeeds(self.in_shell(f"RUN {STEPPER} 2 & RUN {STEPPER} 2 && wait $!"))
        self.assertEqual(text.count("of 2 on 2 nodes"), 4, text)

    def test_work_for_the_benchmark(self):
        job = self.start(LANDFALL, "bench", "barrier", "--hosts", "127.0.0.1,localhost:2",
                         "--steps", "3", "--launch-with", "sh carry", "--json")
        self.assertRegex(self.succeeds(job), r'"ranks": ?3')

    def test_keep_the_token_out_of_arguments_and_environments(self):
        self.set_carrier('echo "$@" >> seen; env >> seen')
        job = self.on_hosts("--hosts a,b", GATHER, "block", "say=ready", "await_signal",
                            env={"LANDFALL_TOKEN": "open sesame"})
        job.await_text("ready", 2)
        for pid in set(self.processes()) - {job.process.pid}:
            self.assertNotIn("sesame",
                             Path(f"/proc/{pid}/cmdline").read_text() + str(environment_of(pid)))
        self.assertNotIn("sesame", (self.folder / "seen").read_text())
        job.process.send_signal(signal.SIGUSR1)
        self.succeeds(job)

    def test_that_fail_on_one_host_name_it_and_run_no_rank(self):
        for script, cause in (
                ("echo no route >&2; exit 255", "cannot start on b: sh exited with status 255"),
                ("exec < /dev/null", "must pass on its standard input"),
                ("echo landfall-deputy 0.1; exec cat", "b: it has Landfall 0.1")):
            self.set_carrier(f"if [ $1 = b ]; then {script}; fi")
            self.fails(self.on_hosts("--hosts a,b,c --startup-timeout 1h", "touch", "ran"), cause,
                       status=1)
        self.assertIn("landfall: b: no route\n", self.started[0].text)
        self.set_carrier("exec sleep 1000")
        self.fails(self.on_hosts("--hosts a,b --startup-timeout 1s", "touch", "ran"),
                   "a,b did not answer within 1s")
        self.assertFalse((self.folder / "ran").exists())

    def test_end_at_once_if_one_launcher_refuses(self):
        (self.folder / "carry").write_text(
            '[ $1 = b ] && export LANDFALL_INTERFACE=absent0; shift; exec "$@"')
        job = self.on_hosts("--hosts a,b,c --startup-timeout 1h --max-restarts 1", "true")
        self.fails(job, "cannot start on b", status=2)
        self.assertIn("absent0", job.text)

    def test_give_one_line_and_the_status_of_the_rank_that_failed(self):
        for options in ("", "--max-restarts 1"):
            job = self.on_hosts(f"--hosts a,b,c {options}", "sh", "-c",
                                "exit $((LANDFALL_RANK == 1 ? 7 : 0))")
            self.fails(job, "rank 1 (node 1) exited with status 7", status=7)


class Streams(HostsTest):
    def test_lines_of_different_hosts_stay_whole_and_in_order(self):
        (self.folder / "talk").write_text(
            "import os\nfor i in range(3000):\n"
            "  os.write(1 + i % 2, f'{os.environ[\"LANDFALL_RANK\"]} {i:01000}\\n'.encode())")
        self.succeeds(self.in_shell(f"RUN --ranks-per-node 2 {sys.executable} talk > 1 2> 2"))
        for stream in (1, 2):
            lines = (self.folder / str(stream)).read_text().splitlines()
            self.assertTrue(sorted(lines, key=lambda line: line[0]) == [
                f"{rank} {i:01000}" for rank in range(4) for i in range(stream - 1, 3000, 2)])

    def test_rank_0_gets_the_input_unchanged(self):
        (self.folder / "in").write_bytes(random.Random(1).randbytes(5_000_000))
        self.succeeds(self.in_shell("cat in | RUN cat | cmp - in && RUN cat < in | cmp - in && "
                                    "{ head -c 7; RUN cat; } < in | cmp - in"))

    def test_an_endless_or_closed_input_holds_up_nothing(self):
        self.succeeds(self.in_shell("RUN --max-restarts 1 true < <(yes) && RUN cat <&-"))

    def test_an_input_that_fails_does_not_pass_for_a_short_one(self):
        self.fails(self.in_shell("RUN cat < ."), "cannot read the standard input")

    def test_nor_does_one_whose_deputy_is_killed(self):
        job = self.on_hosts("--hosts a", "sh", "-c", "echo ready; exec sleep 600",
                            stdin=subprocess.PIPE)
        self.addCleanup(job.process.stdin.close)
        job.await_text("ready")
        wait_for(lambda: self.processes("sleep"), "the rank")
        (rank,), (keeper,) = self.processes("sleep"), self.processes("landfall-keeper")
        pipe = os.open(f"/proc/{rank}/fd/0", os.O_RDONLY | os.O_NONBLOCK)
        self.addCleanup(os.close, pipe)
        with self.unkillable(keeper):  # It stops at the news, and so the rank lives on.
            os.kill(self.deputy(job, "a"), signal.SIGKILL)
            self.assertNotEqual(job.finish(), 0)
            self.assertRaises(BlockingIOError, os.read, pipe, 1)

    def test_a_reader_that_leaves_ends_the_job(self):
        self.fails(self.in_shell("RUN yes | true"), "cannot write the standard output")


class Signals(HostsTest):
    def test_reach_every_rank(self):
        for options in ("", "--max-restarts 1"):
            for number in (signal.SIGUSR1, signal.SIGINT, signal.SIGTERM):
                job = self.on_hosts(f"--hosts a,b:2 {options}", GATHER, "block", "say=ready",
                                    "await_signal")
                job.await_text("ready", 3)
                os.killpg(job.process.pid, number)
                status = 0 if number == signal.SIGUSR1 else 128 + number
                self.assertEqual(job.finish(), status, job.text)
                self.assertEqual(job.text.count(f"signal {number}"), 3, job.text)
                self.assertNotRegex(job.text, "had to end|killed|restart")

    def test_that_end_the_ranks_give_their_status_and_no_restart(self):
        for options in ("", "--max-restarts 1 --spare-nodes 1"):
            for number in (signal.SIGINT, signal.SIGTERM):
                job = self.on_hosts(f"--hosts a,b,c --nodes 2 {options}", GATHER, "say=ready",
                                    "sleep=1h")
                job.await_text("ready", 2)
                job.process.send_signal(number)
                self.fails(job, number.name, status=128 + number)
                self.assertEqual(job.text.count("ready"), 2, job.text)

    def test_for_both_a_host_and_the_command_count_once(self):
        job = self.on_hosts("--hosts a", GATHER, "block", "say=ready", "await_signal",
                            "await_signal")
        job.await_text("ready")
        os.kill(self.deputy(job, "a"), signal.SIGTERM)
        job.await_text("signal 15")
        job.process.send_signal(signal.SIGTERM)
        time.sleep(0.3)  # SIGUSR1 would overtake it.
        job.process.send_signal(signal.SIGUSR1)
        self.assertIn("signal 10", self.stops(job, signal.SIGTERM))

    def test_end_the_wait_for_a_host(self):
        self.set_carrier("[ $1 = b ] && echo calling >&2 && exec sleep 1000")
        job = self.on_hosts("--hosts a,b --startup-timeout 1h", "true")
        job.await_text("calling")
        job.process.send_signal(signal.SIGINT)
        self.fails(job, "interrupted by SIGINT", status=130)


class SpareTest(HostsTest):
    def start_with_spare(self, options=""):
        """Its input is a pipe, which the spare must get too."""
        self.input = random.Random(2).randbytes(300_000)
        read = "import sys, zlib; print(zlib.crc32(sys.stdin.buffer.read()))"
        job = self.on_hosts(
            f"--hosts a,b,c --spare-nodes 1 --max-restarts 1 {options}", "sh", "-c",
            f'{sys.executable} -c "{read}"; exec {SAVER} restore save=1#0 say=ready await_error#0',
            stdin=subprocess.PIPE)
        with job.process.stdin as pipe:
            pipe.write(self.input)
        job.await_text("ready", 2)
        return job

    def goes_on(self, job):
        text = self.succeeds(job)
        self.assertEqual(text.count("launcher 2 replaces launcher 0"), 1, text)
        self.assertEqual(text.count("restored 1 whole"), 2, text)
        self.assertEqual(text.count(str(zlib.crc32(self.input))), 2, text)
        self.assertIn("lost a (launcher 0)", text)
        self.assertNotIn("job failed", text)


class Losses(SpareTest):
    def test_the_job_outlives_the_first_host(self):
        job = self.start_with_spare()
        self.kill_host("a")
        self.goes_on(job)

    def test_a_job_without_restarts_does_not(self):
        job = self.on_hosts("--hosts a,b", SAVER, "say=ready", "await_error")
        job.await_text("ready", 2)
        self.kill_host("b")
        self.fails(job, "node 1", status=1)
        self.assertIn("lost b (launcher 1): sh was killed by SIGKILL", job.text)

    def test_a_killed_command_leaves_no_job(self):
        self.start_with_spare("--startup-timeout 1h").process.kill()
        self.await_end_of_all()


class Silences(SpareTest):
    def test_the_job_outlives_the_first_host(self):
        job = self.start_with_spare("--startup-timeout 1h")
        self.signal_host("a", signal.SIGSTOP)
        self.goes_on(job)

    @contextlib.contextmanager
    def stalled_connections(self, job, hosts):
        """The command must outlast them. A slow machine can only make that easier."""
        deputies = [self.deputy(job, host) for host in hosts]
        for pid in deputies:
            os.kill(pid, signal.SIGSTOP)
        yield
        self.assertRaises(subprocess.TimeoutExpired, job.process.wait, 5)
        for pid in deputies:
            os.kill(pid, signal.SIGCONT)

    def start_patient_job(self, options, ranks):
        job = self.on_hosts(f"{options} --grace 1h --startup-timeout 1h", GATHER, "block",
                            "say=ready", "await_signal")
        job.await_text("ready", ranks)
        return job

    def test_a_host_keeps_its_grace_after_a_signal(self):
        job = self.start_patient_job("--hosts a", 1)
        with self.stalled_connections(job, "a"):
            job.process.terminate()
        self.assertIn("signal 15", self.stops(job, signal.SIGTERM))

    def test_but_not_after_a_second(self):
        job = self.start_patient_job("--hosts a", 1)
        os.kill(self.deputy(job, "a"), signal.SIGSTOP)
        wait_for(lambda: job.process.terminate() or job.process.poll(), "the command's end")
        self.assertEqual(job.finish(), 143)

    def test_a_launcher_that_leaves_does_not_speak_for_those_that_go_on(self):
        job = self.start_patient_job("--hosts a,b,c --spare-nodes 1 --max-restarts 1", 2)
        with self.stalled_connections(job, "ab"):
            time.sleep(3)
            os.kill(self.deputy(job, "c"), signal.SIGTERM)
            wait_for(lambda: not self.processes(machine="c"), "the spare's end")
        job.process.send_signal(signal.SIGUSR1)
        self.succeeds(job)


class Pauses(HostsTest):
    def test_of_the_command_end_the_job_unless_its_user_or_reader_holds_it_up(self):
        run = "RUN --startup-timeout 10s"
        blocked = self.in_shell(f"{run} head -c 3000000 /dev/zero | "
                                "{ until [ -e go ]; do sleep 0.1; done; wc -c; }")
        suspended, lost = (self.in_shell(f"exec {run} {GATHER} block say=ready await_signal")
                           for _ in range(2))
        for job in (suspended, lost):
            job.await_text("ready", 2)
        suspended.process.send_signal(signal.SIGTSTP)
        os.waitpid(suspended.process.pid, os.WUNTRACED)
        lost.process.send_signal(signal.SIGSTOP)
        wait_for(lambda: len(self.processes("gather_rank")) <= 2, "the end of one job")
        (self.folder / "go").touch()
        for job in (suspended, lost):
            job.process.send_signal(signal.SIGCONT)
        suspended.process.send_signal(signal.SIGUSR1)
        self.assertEqual(self.succeeds(suspended).count("signal 10"), 2)
        self.assertIn("6000000", self.succeeds(blocked))
        self.fails(lost, "all hosts are lost")
        self.assertIn("did not hear `landfall run`", lost.text)


class Ssh(LaunchTest):
    def beside_sshd(self, script):
        if not shutil.which("ssh") or not Path("/usr/sbin/sshd").exists():
            self.cannot_run("OpenSSH is not installed")
        probe = subprocess.run(["unshare", "--net", "--mount", "true"], check=False)
        if os.geteuid() != 0 or probe.returncode != 0:
            self.cannot_run("a private sshd needs root and namespaces")
        return self.start(Path(__file__).resolve().parent / "with_ssh.sh", "bash", "-c", script,
                          env={"PATH": f"{BIN}:{os.environ['PATH']}", "LANDFALL_RUN_ID": ""})

    JOB = ("landfall run --hosts root@one,two,three --spare-nodes 1 --max-restarts 1 saving_rank "
           "restore save=1#0 say=ready await_error#0 > out & "
           'until [ "$(grep -cs ready out)" = 2 ]; do sleep 0.05; done; ')

    def test_the_job_outlives_the_first_hosts_cable(self):
        job = self.beside_sshd(self.JOB + "ip link set one down; wait $! && cat out")
        text = self.succeeds(job)
        self.assertEqual(text.count("restored 1 whole"), 2, text)
        self.assertIn("lost root@one (launcher 0): it has fallen silent", text)

    def test_a_killed_command_leaves_no_job(self):
        self.succeeds(self.beside_sshd(
            self.JOB + "kill -KILL $!; while pgrep 'landfall|saving|^ssh$'; do sleep 0.1; done"))

    def test_ports_that_are_taken_on_any_host_are_avoided(self):
        (self.folder / "hold").write_text(
            "import socket, subprocess, sys\n"
            "held = [socket.create_server(('', port)) for port in range(20000, 30004, 2)]\n"
            "sys.exit(subprocess.call(sys.argv[1], shell=True))")
        self.succeeds(self.beside_sshd(
            f"ulimit -n 6000; ip netns exec two {sys.executable} hold 'for i in 1 2 3 4; "
            "do landfall run --hosts one,two --max-restarts 1 true || exit; done'"))

    def test_names_may_be_aliases_and_a_refusal_is_shown(self):
        job = self.beside_sshd("landfall run --hosts alias,two stepping_rank 1 && "
                               "landfall run --hosts localhost,two stepping_rank 1 && "
                               "landfall run --hosts one,nobody@two true")
        self.fails(job, "cannot start on nobody@two: ssh exited with status 255")
        self.assertEqual(job.text.count("of 2 on 2 nodes"), 4, job.text)
        self.assertIn("Permission denied", job.text)


if __name__ == "__main__":
    main()
