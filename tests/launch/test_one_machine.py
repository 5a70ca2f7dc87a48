"""`landfall run` on one machine, with ranks that use the bootstrap alone."""

import contextlib
import ctypes
import errno
import os
import pty
import signal
import struct
import subprocess
import time

from harness import GATHER, LANDFALL, LaunchTest, main, status_of, wait_for


def forbid_pidfds():
    """Filters this process's own system calls, as the default of older container runtimes does."""
    load_number, jump_if_equal, answer = 0x20, 0x15, 0x06
    pidfd_open, fail_with, allow = 434, 0x50000, 0x7FFF0000
    no_new_privileges, set_seccomp, by_filter = 38, 22, 2
    steps = [(load_number, 0, 0, 0), (jump_if_equal, 0, 1, pidfd_open),
             (answer, 0, 0, fail_with | errno.EPERM), (answer, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl = ctypes.CDLL(None).prctl
    assert prctl(no_new_privileges, 1, 0, 0, 0) == 0
    assert prctl(set_seccomp, by_filter, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0


class BadInput(LaunchTest):
    def test_is_named_and_starts_nothing(self):
        (self.folder / "plain").touch()
        meet = "--rendezvous 127.0.0.1:7400"
        for line, cause in {
            "run --frobnicate -- touch ran": "unknown option '--frobnicate'",
            "run --nodes 0 -- touch ran": "--nodes: '0'",
            "run --nodes two -- touch ran": "--nodes: 'two'",
            "run --ranks-per-node 7,,3 -- touch ran": "--ranks-per-node",
            "run --nodes 2 --ranks-per-node 7,7,3 -- touch ran": "lists 3 nodes",
            "run --nodes 200 --ranks-per-node 100 -- touch ran": "at most 16384 ranks",
            "run --ranks-per-node 1000 -- touch ran": "from 1 to 512",
            "run --heap 8x -- touch ran": "--heap: '8x'",
            "run --heap 0 -- touch ran": "--heap: '0'",
            "run --heap 1e30 -- touch ran": "--heap: '1e30'",
            "run --mtu 100 -- touch ran": "from 1280 to 65535",
            "run --port 70000 -- touch ran": "--port",
            "run --silence 1s -- touch ran": "from 3s to 100000h",
            "run --silence 1e9 -- touch ran": "from 3s to 100000h",
            "run --network stormy -- touch ran": "'stormy' is not a network profile",
            "run --network loss=200% -- touch ran": "'200%'",
            "run --interface 10.0.0.0/33 -- touch ran": "is not a subnet",
            "run --interface nowhere0 -- touch ran": "no interface 'nowhere0'",
            "run --nodes 2 --node-rank 1 -- touch ran": "requires --rendezvous",
            f"run --nodes 2 --node-rank 2 {meet} -- touch ran": "from 0 to 1",
            f"run --nodes 2 --node-rank 0 {meet} -- touch ran": "LANDFALL_TOKEN",
            "run --nodes 2": "no program",
            "run -- no-such-program": "cannot run 'no-such-program'",
            "run -- ./plain": "Permission denied",
            "run -- ./": "directory",
            "bench sideways": "sideways",
            "bench alltoall --block 8x": "--block",
            "bench alltoall --block 1t --nodes 64": "--block: each rank would need buffers",
            "bench put --block 1t --nodes 64": "--block: each rank would need a heap",
            "bench alltoallv --density nan": "--density: 'nan'",
            "bench alltoallv --sizes-seed -1": "--sizes-seed: '-1'",
            "fly": "fly",
        }.items():
            with self.subTest(line):
                self.fails(self.start(LANDFALL, *line.split()), cause, status=2)
        self.assertFalse((self.folder / "ran").exists())

    def test_a_short_token_is_refused(self):
        self.fails(self.launch_node(0, "--nodes 1", "true", token="123456789"),
                   "at least 10 characters", status=2)
        self.succeeds(self.launch_node(0, "--nodes 1", "true", token="1234567890"))

    def test_a_bad_variable_is_named(self):
        self.fails(self.launch("", "true", env={"LANDFALL_MTU": "big"}), "LANDFALL_MTU: 'big'")

    def test_a_missing_interpreter_is_reported_once(self):
        script = self.folder / "script"
        script.write_text("#!/no/such/shell\n")
        script.chmod(0o755)
        self.fails(self.launch("--nodes 4", script), "cannot run", "No such file", status=2)

    def test_an_interpreter_that_may_not_be_executed(self):
        script = self.folder / "script"
        script.write_text("#!/etc/passwd\n")
        script.chmod(0o755)
        self.fails(self.launch("--nodes 2", script), "cannot run", "denied", status=2)


class Commands(LaunchTest):
    def test_help_has_examples(self):
        for command in ([], ["run"], ["bench"]):
            self.assertIn("Examples:", self.succeeds(self.start(LANDFALL, *command, "--help")))

    def test_version(self):
        self.assertRegex(self.succeeds(self.start(LANDFALL, "--version")), r"^landfall \d+\.\d+")

    def test_doctor_reports_every_topic_and_a_fix(self):
        text = self.succeeds(self.start(LANDFALL, "doctor", "--socket-buffer", "1GiB"))
        for topic in ("interface", "MTU", "receive buffers", "offload", "memory"):
            self.assertIn(topic, text)
        if os.path.exists("/proc/sys/net/core/rmem_max"):
            self.assertIn(f"fix: sysctl -w net.core.rmem_max={1 << 30}", text)

    def test_doctor_fails_when_no_heap_fits(self):
        doctor = self.start(LANDFALL, "doctor", "--heap", "60TiB")
        self.assertEqual(doctor.finish(), 1)
        self.assertRegex(doctor.text, r"FAIL +memory.*\n +fix: lower --heap")

    def test_doctor_fails_when_a_ulimit_holds_no_heap(self):
        # A limit on addresses that is low enough would stop a sanitizer.
        doctor = self.start("sh", "-c", f"ulimit -f 1000; exec {LANDFALL} doctor --heap 8MiB")
        self.assertEqual(doctor.finish(), 1)
        self.assertRegex(doctor.text, r"FAIL +memory.*\n +fix: lower --heap, or raise `ulimit -f`")

    def test_doctor_fails_on_a_network_that_carries_no_job(self):
        sandbox = ["unshare", "--map-root-user", "--net"]
        if subprocess.run([*sandbox, "true"], check=False).returncode != 0:
            self.cannot_run("this user may not make network namespaces")
        for setup, topic in [("true", "interface"), ("ip link set lo up mtu 1200", "MTU")]:
            doctor = self.start(*sandbox, "sh", "-c", f"{setup} && exec {LANDFALL} doctor")
            self.assertEqual(doctor.finish(), 1, doctor.text)
            self.assertRegex(doctor.text, rf"(?s)FAIL +{topic}.*fix: .*memory")

    def test_doctor_warns_of_a_network_that_carries_only_some_jobs(self):
        sandbox = ["unshare", "--map-root-user", "--net"]
        if subprocess.run([*sandbox, "true"], check=False).returncode != 0:
            self.cannot_run("this user may not make network namespaces")
        card = ("ip link add d0 type veth peer name d1 && ip addr add 10.9.9.1/24 dev d0 && "
                "ip link set d0 up && ip link set d1 up && sleep 1.5")
        for setup, topic in [("true", "loopback"),
                             ("ip link set lo up && ip link set d0 mtu 1200", "MTU")]:
            doctor = self.start(*sandbox, "sh", "-c", f"{card} && {setup} && {LANDFALL} doctor")
            self.assertRegex(self.succeeds(doctor), f"warn +{topic}")

    def test_doctor_fails_without_pidfds(self):
        doctor = self.start(LANDFALL, "doctor", preexec_fn=forbid_pidfds)
        self.assertEqual(doctor.finish(), 1)
        self.assertRegex(doctor.text, r"FAIL +pidfds.*not permitted\n +fix: use Linux 5.3")


class Ranks(LaunchTest):
    def test_get_their_place_and_the_settings_but_no_token(self):
        script = 'echo "$LANDFALL_RANK $LANDFALL_NODE $LANDFALL_HEAP $LANDFALL_SEED$LANDFALL_TOKEN"'
        env = {"LANDFALL_HEAP": "1M", "LANDFALL_SEED": "5", "LANDFALL_TOKEN": "secret"}
        job = self.launch("--ranks-per-node 2,1 --heap 8k", "sh", "-c", script, env=env)
        self.assertCountEqual(self.succeeds(job).splitlines(), ["0 0 8k 5", "1 0 8k 5", "2 1 8k 5"])

    def test_engines_get_the_cpus_of_the_launcher(self):
        cpu = max(os.sched_getaffinity(0))
        job = self.start("taskset", "-c", cpu, LANDFALL, "run", "printenv", "LANDFALL_ENGINE_CPUS")
        self.assertEqual(self.succeeds(job), f"{cpu}\n")

    def test_get_their_arguments_untouched(self):
        arguments = ["--nodes", "3", "--help", "--", "a b", "", "bench"]
        for dashes in ([], ["--"]):
            job = self.start(LANDFALL, "run", *dashes, "printf", "<%s>", *arguments)
            self.assertEqual(self.succeeds(job), "".join(f"<{word}>" for word in arguments))

    def test_only_rank_0_reads_the_input(self):
        (self.folder / "input").write_text("text\n")
        with open(self.folder / "input") as source:
            job = self.launch("--nodes 3", "sh", "-c", "sed s/^/$LANDFALL_RANK/", stdin=source)
        self.assertEqual(self.succeeds(job), "0text\n")

    def test_get_no_descriptor_of_the_launcher_for_a_closed_stream(self):
        rank = "echo $(readlink /proc/$$/fd/0 /proc/$$/fd/2) > streams"
        line = f"exec {LANDFALL} run sh -c '{rank}' <&- >&- 2>&-"
        self.succeeds(self.start("sh", "-c", line))
        self.assertEqual((self.folder / "streams").read_text(), "/dev/null /dev/null\n")

    def test_gather_again_and_again_and_from_one_program_after_another(self):
        self.succeeds(self.launch("--ranks-per-node 3,1", "sh", "-c",
                                  f"{GATHER} gather=1500 && {GATHER} gather=3"))

    def test_outnumber_the_descriptor_limit(self):
        line = f"ulimit -n 32; exec {LANDFALL} run --nodes 8 --ranks-per-node 16 {GATHER} gather=3"
        self.succeeds(self.start("sh", "-c", line))

    def test_are_told_when_a_wrapper_drops_the_descriptors(self):
        wrapper = f"import subprocess; exit(subprocess.call('{GATHER}'))"
        job = self.launch("--nodes 2", "python3", "-c", wrapper)
        self.fails(job, "exited with status 1")
        self.assertIn("A wrapper must leave them open", job.text)

    def test_are_told_who_exited_instead_of_joining(self):
        job = self.launch("--nodes 3", GATHER, "gather=1", "exit=0@1", "gather=1")
        self.fails(job, "start-up failed: rank 1 (node 1) exited with status 0")
        self.assertEqual(job.text.count("gather_rank: start-up failed: rank 1 (node 1)"), 2)

    def test_are_told_who_never_joins(self):
        job = self.launch("--nodes 2 --ranks-per-node 2 --startup-timeout 3s", GATHER,
                          "sleep=1h@3", "gather=1")
        self.fails(job, "rank 3 (node 1) did not join within 3s", "had to end rank 3")


class Failures(LaunchTest):
    def test_the_summary_names_the_first_cause(self):
        job = self.launch("--nodes 4", GATHER, "gather=1", "raise=9@2", "gather=1")
        self.fails(job, "rank 2 (node 2) was killed by SIGKILL", status=137)

    def test_the_exit_status_is_that_of_the_first_failure(self):
        self.fails(self.launch("--nodes 3", GATHER, "exit=42@1", "gather=1"), "rank 1", status=42)

    def test_a_reported_error_fails_the_job_though_all_exit_0(self):
        self.fails(self.launch("--nodes 2", GATHER, "blame=1@0"), "rank 1 was silent", status=1)

    def test_exiting_with_0_but_without_leaving_fails_the_job(self):
        job = self.launch("--nodes 2", GATHER, "joined", "left@0")
        self.fails(job, "rank 1 (node 1) exited without leaving", status=1)

    def test_survivors_outlast_a_stopped_straggler(self):
        steps = "gather=1 raise=19@1 blame=1 await_file=go say=saved"
        job = self.launch("--nodes 3", "sh", "-c", f"{GATHER} {steps}; exit")
        wait_for(lambda: any(status_of(pid, "State") == "T" for pid in self.processes()), "a stop")
        wait_for(lambda: not self.processes(rank=1), "the straggler's end")
        (self.folder / "go").touch()
        self.fails(job, "rank 1 was silent", "had to end rank 1")
        self.assertEqual(job.text.count("saved"), 2)

    def test_a_helper_is_not_taken_for_an_engine(self):
        # The rank waits until the launcher has reaped the helper, and then outlasts any grace.
        rank = ("(sh -c 'sleep 0.2; exit 113' & echo $! > pid); "
                "while [ -e /proc/$(cat pid) ]; do sleep 0.05; done; sleep 6")
        self.succeeds(self.launch("--grace 0", "sh", "-c", rank))

    def test_survivors_outlast_the_slowest_verdict(self):
        # That takes 4.75 s at the default silence limit.
        job = self.launch("--nodes 2 --grace 1.5s", GATHER, "gather=1", "exit=3@0",
                          "sleep=4.75s", "say=saved")
        self.fails(job, "rank 0 (node 0) exited with status 3", status=3)
        self.assertIn("saved", job.text)

    def test_a_survivor_that_never_exits_is_ended(self):
        job = self.launch("--nodes 2 --grace 0", GATHER, "block", "gather=1", "exit=3@0",
                          "sleep=1h")
        self.fails(job, "rank 0 (node 0) exited with status 3", "had to end rank 1", status=3)

    def test_a_rank_that_outlasts_sigkill_is_left_behind(self):
        job = self.launch("--nodes 2 --grace 0", GATHER, "gather=1", "say=ready", "await_file=go",
                          "exit=3@0", "sleep=1h")
        job.await_text("ready", 2)
        rank, = self.processes(rank=1)
        with self.unkillable(rank):
            (self.folder / "go").touch()
            self.fails(job, "rank 0 (node 0) exited with status 3", "had to end rank 1")
        self.assertEqual(job.text.count(f"process {rank} has not ended"), 1, job.text)


class Signals(LaunchTest):
    def test_reach_the_program_inside_a_wrapper(self):
        steps = "block gather=1 say=ready" + " await_signal" * 3
        job = self.launch("--nodes 2", "sh", "-c", f"{GATHER} {steps}; exit")
        job.await_text("ready", 2)
        for number in (signal.SIGUSR1, signal.SIGUSR1, signal.SIGTERM):
            before = job.text.count(f"signal {number:d}")
            job.process.send_signal(number)
            job.await_text(f"signal {number:d}", before + 2)
        self.stops(job, signal.SIGTERM)

    def test_for_the_group_leave_a_program_its_grace_though_its_wrapper_dies(self):
        program = f"{GATHER} block gather=1 say=ready await_signal sleep=4s say=saved"
        jobs = [self.launch("--grace 1h", "sh", "-c", f"{wrapped}; exit")
                for wrapped in (program, f"sh -c 'trap : TERM; {program}; exit'")]
        for job in jobs:
            job.await_text("ready")
            os.killpg(job.process.pid, signal.SIGTERM)
        for job in jobs:
            self.fails(job, "SIGTERM", status=143)
            self.assertIn("saved", job.text)

    def test_for_the_group_reach_a_program_whose_wrapper_has_just_died_of_them(self):
        program = f"{GATHER} block gather=1 say=ready await_signal"
        job = self.launch("--grace 20s", "sh", "-c", f"timeout 1h {program}; exit")
        job.await_text("ready")
        wrapper, = self.processes("sh")
        keeper = int(status_of(wrapper, "PPid"))
        os.kill(keeper, signal.SIGSTOP)
        wait_for(lambda: status_of(keeper, "State") == "T", "the keeper's pause")
        os.killpg(job.process.pid, signal.SIGTERM)
        wait_for(lambda: status_of(wrapper, "State") == "Z", "the wrapper's end")
        time.sleep(0.3)  # For the launcher to tell the keeper.
        os.kill(keeper, signal.SIGCONT)
        self.fails(job, "SIGTERM", status=143)
        self.assertNotIn("had to end", job.text)

    def test_a_program_that_outlives_its_successful_wrapper_is_awaited(self):
        program = f"{GATHER} gather=1 say=ready sleep=5s say=saved"
        job = self.launch("", "sh", "-c", f"{program} & exec {GATHER} await_file=go")
        job.await_text("ready")
        (self.folder / "go").touch()
        self.assertIn("saved", self.succeeds(job))

    def test_an_interrupt_is_named(self):
        job = self.launch("--nodes 2", GATHER, "say=ready", "sleep=1h")
        job.await_text("ready", 2)
        job.process.send_signal(signal.SIGINT)
        self.fails(job, "interrupted by SIGINT", status=130)

    def test_a_second_interrupt_ends_the_grace(self):
        job = self.launch("--grace 1h", GATHER, "block", "say=ready", "sleep=1h")
        job.await_text("ready")
        while job.process.poll() is None:
            job.process.send_signal(signal.SIGTERM)
            time.sleep(0.5)
        self.fails(job, "interrupted by SIGTERM", "had to end rank 0", status=143)

    def test_control_c_arrives_once(self):
        keyboard, terminal = pty.openpty()
        name = os.ttyname(terminal)
        job = self.launch("--nodes 2", GATHER, "block", "say=ready", "await_signal", "await_signal",
                          preexec_fn=lambda: os.close(os.open(name, os.O_RDWR)))
        job.await_text("ready", 2)
        os.write(keyboard, b"\x03")
        job.await_text("signal 2", 2)
        job.process.send_signal(signal.SIGUSR1)
        self.assertEqual(self.stops(job, signal.SIGINT).count("signal 10"), 2)
        os.close(keyboard)
        os.close(terminal)

    def test_control_c_reaches_a_group_of_a_wrapper(self):
        keyboard, terminal = pty.openpty()
        name = os.ttyname(terminal)
        job = self.launch("--nodes 2", "timeout", "1h", GATHER, "block", "gather=1", "say=ready",
                          "await_signal", preexec_fn=lambda: os.close(os.open(name, os.O_RDWR)))
        job.await_text("ready", 2)
        os.write(keyboard, b"\x03")
        self.assertEqual(self.stops(job, signal.SIGINT).count("signal 2"), 2)
        os.close(keyboard)
        os.close(terminal)

    def test_the_end_of_the_ranks_is_no_hangup_for_a_paused_launcher(self):
        job = self.launch("--max-restarts 1", "sh", "-c",
                          f"{GATHER} say=ready await_file=go$LANDFALL_RESTARTS; "
                          "[ $LANDFALL_RESTARTS = 1 ]")
        job.await_text("ready")
        job.process.send_signal(signal.SIGSTOP)
        wait_for(lambda: status_of(job.process.pid, "State") == "T", "the pause")
        (self.folder / "go0").touch()
        job.await_text("ready", 2)
        job.process.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        (self.folder / "go1").touch()
        self.succeeds(job)

    def test_the_loss_of_the_terminal_is_a_hangup(self):
        keyboard, terminal = pty.openpty()
        name = os.ttyname(terminal)
        job = self.launch("--nodes 2", GATHER, "say=ready", "sleep=1h",
                          preexec_fn=lambda: os.close(os.open(name, os.O_RDWR)))
        job.await_text("ready", 2)
        os.close(terminal)
        os.close(keyboard)
        self.fails(job, "SIGHUP", status=129)


class Cleanup(LaunchTest):
    """Each rank leaves a running daemon and a stopped one, in sessions of their own."""

    DAEMONS = "(setsid sleep 3600 &); (setsid sh -c 'echo ready; kill -STOP $$' &); "

    def start_with_daemons(self):
        job = self.launch("--nodes 2", "sh", "-c", self.DAEMONS + f"{GATHER} await_file=go")
        job.await_text("ready", 2)
        return job

    def test_after_success(self):
        job = self.start_with_daemons()
        (self.folder / "go").touch()
        self.succeeds(job)

    def test_after_the_launcher_is_killed(self):
        self.start_with_daemons().process.kill()
        self.await_end_of_all()

    def test_after_the_launcher_is_killed_while_nobody_reads_its_output(self):
        os.mkfifo(self.folder / "pipe")
        pipe = os.open(self.folder / "pipe", os.O_RDWR | os.O_NONBLOCK)
        self.addCleanup(os.close, pipe)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b"x")
        # After the second ending the keeper is about to print its summary.
        for ending in ("sleep 3600", "exit 3"):
            with self.subTest(ending):
                line = f"exec {LANDFALL} run sh -c 'echo ready; {ending}' 2>pipe"
                job = self.start("sh", "-c", line)
                job.await_text("ready")
                time.sleep(0.3)
                job.process.kill()
                self.await_end_of_all()

    def test_after_its_process_group_is_killed(self):
        job = self.start_with_daemons()
        keeper, = self.processes("landfall-keeper")
        wait_for(lambda: os.getpgid(keeper) == keeper, "the keeper's own group")
        os.killpg(job.process.pid, signal.SIGKILL)
        self.await_end_of_all()

    def test_after_the_keeper_is_killed(self):
        job = self.start_with_daemons()
        os.kill(*self.processes("landfall-keeper"), signal.SIGKILL)
        self.assertEqual(job.finish(), 137)


if __name__ == "__main__":
    main()
