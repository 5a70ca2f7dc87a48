"""`landfall run` and `landfall bench` with real jobs, engines included."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

from harness import BIN, LANDFALL, STEPPER, LaunchTest, main


class Starts(LaunchTest):
    def test_without_a_launcher(self):
        self.assertIn("done: 0 of 1", self.succeeds(self.start(STEPPER, 1)))

    def test_prints_the_profile_once(self):
        text = self.succeeds(self.launch("--ranks-per-node 3,1,2 --network congested", STEPPER, 1))
        self.assertEqual(text.count("of 6 on 3 nodes"), 6)
        self.assertEqual(text.count("congested"), 1)

    def test_with_the_longest_silence(self):
        for silence in ("30000h", "50000h", "100000h"):
            self.succeeds(self.launch(f"--nodes 2 --heap 1MiB --silence {silence}", STEPPER, 3))

    def test_one_job_after_another(self):
        self.succeeds(self.launch("--nodes 2 --ranks-per-node 2 --heap 1MiB", STEPPER, 30))

    def test_bench_sizes_its_own_heap(self):
        line = "bench alltoall --nodes 2 --ranks-per-node 2 --block 1MiB --steps 3 --json"
        text = self.succeeds(self.start(LANDFALL, *line.split()))
        result = json.loads(text.splitlines()[-1])
        self.assertEqual((result["ranks"], result["wrong_blocks"]), (4, 0))

    def test_bench_sizes_its_heap_by_the_skew(self):
        line = "bench alltoallv --memory symmetric --ranks-per-node 6 --block 256KiB --steps 1"
        for skew in ("0.1", "8"):
            self.succeeds(self.start(LANDFALL, *line.split(), "--skew", skew))
        # 512 ranks with so mild a skew need 3 TiB each, and not 768.
        job = self.start(LANDFALL, "bench", "alltoallv", "--memory", "symmetric", "--skew", "0.1",
                         "--ranks-per-node", 512, "--block", "1GiB")
        self.fails(job, "would need a heap of 31457", status=2)

    def test_bench_fails_if_its_result_is_lost(self):
        (self.folder / "read-only").touch()
        job = self.start("sh", "-c", f"exec {LANDFALL} bench barrier --steps 1 1<read-only")
        self.fails(job, "rank 0")
        self.assertIn("cannot write the result", job.text)

    def test_across_launchers(self):
        for job in [self.launch_node(node, "--nodes 3", STEPPER, 3) for node in (2, 0, 1)]:
            self.assertIn("of 3 on 3 nodes", self.succeeds(job))

    def test_across_network_namespaces(self):
        sandbox = ["unshare", "--map-root-user", "--net", "--mount"]
        if subprocess.run([*sandbox, "true"], check=False).returncode != 0:
            self.cannot_run("this user may not make network namespaces")
        script = Path(__file__).resolve().with_name("on_a_bridge.sh")
        text = self.succeeds(self.start(*sandbox, script, LANDFALL, "run", STEPPER, 1))
        self.assertEqual(text.count("of 6 on 3 nodes"), 6)
        payload = 2 * 4 * 4096 * 4
        sent = [int(count) for count in re.findall(r"sent (\d+)", text)]
        self.assertEqual([count > payload for count in sent], [True] * 3, text)


class Wrappers(LaunchTest):
    def run_under(self, tool, *options):
        if not shutil.which(tool):
            self.cannot_run(f"{tool} is not installed")
        job = self.launch("--nodes 2 --silence 1min", tool, *options, STEPPER, 1)
        self.assertEqual(self.succeeds(job).count("of 2 on 2 nodes"), 2, job.text)

    def test_gdb(self):
        self.run_under("gdb", "-batch", "-nx", "-iex=set debuginfod enabled off", "-ex=run",
                       "--args")

    def test_valgrind(self):
        self.run_under("valgrind", "--quiet", "--error-exitcode=9")

    def test_an_allocator_that_does_not_survive_a_fork(self):
        allocator = {"LD_PRELOAD": str(BIN.parent / "lib" / "libno_heap_after_fork.so")}
        for options in ("--nodes 2", "--nodes 2 --max-restarts 1"):
            text = self.succeeds(self.launch(options, "printenv", "LANDFALL_RANK", env=allocator))
            self.assertEqual(sorted(text.split()), ["0", "1"])


class Example(LaunchTest):
    def test_a_checkpoint_is_on_the_disk_before_it_counts(self):
        watcher = BIN.parent / "lib" / "libwatched_disk.so"
        self.succeeds(self.launch("--nodes 2", "env", f"LD_PRELOAD={watcher}", "DISK_LOG=calls",
                                  BIN / "example-checkpoint-restart", "saved"))
        *before, last = (self.folder / "calls").read_text().split("rename\n")
        self.assertEqual(len(before), 5)
        for step, calls in zip(range(10, 60, 10), before):
            for name in (f"step-{step}.rank-0", f"step-{step}.rank-1", "next"):
                self.assertRegex(calls, f"(?s)fsync {name}\n.*fsync saved\n")
        self.assertEqual(last, "fsync saved\n")

    def test_its_folder_may_lie_in_one_that_cannot_be_listed(self):
        if subprocess.run(["unshare", "--user", "true"], check=False).returncode != 0:
            self.cannot_run("needs a user namespace, in which even root obeys a folder's mode")
        (self.folder / "scratch" / "mine").mkdir(parents=True)
        (self.folder / "scratch").chmod(0o311)
        self.succeeds(self.start("unshare", "--map-user=1", LANDFALL, "run",
                                 BIN / "example-checkpoint-restart", "scratch/mine"))


class Refusals(LaunchTest):
    def test_a_udp_port_in_use(self):
        with socket.socket(type=socket.SOCK_DGRAM) as holder:
            holder.bind(("127.0.0.1", self.port))
            job = self.launch(f"--nodes 2 --port {self.port}", STEPPER, 1)
            self.fails(job, str(self.port), "in use")

    def test_a_heap_beyond_the_memory(self):
        self.fails(self.launch("--nodes 2 --heap 60TiB", STEPPER, 1), "heap")

    def test_a_heap_too_small(self):
        job = self.launch("--nodes 4 --ranks-per-node 8 --heap 4KiB", STEPPER, 1)
        self.fails(job)
        self.assertIn("--heap", job.text)


class Limits(LaunchTest):
    def run_after(self, setup, options, *wrapper):
        return self.start(*wrapper, "sh", "-c", f'{setup} && exec "$@"', "sh", LANDFALL, "run",
                          *options.split(), "--", STEPPER, 1, env={"LANDFALL_TOKEN": "open sesame"})

    def test_a_job_runs_or_names_the_limit_on_descriptors(self):
        for limit in range(10, 40):
            with self.subTest(limit):
                job = self.run_after(f"ulimit -n {limit}", "--nodes 2 --ranks-per-node 4 --lanes 4 "
                                     "--heap 1MiB --startup-timeout 10s")
                if job.finish() != 0:
                    self.assertIn("raise ulimit -n", job.text)

    def test_a_launcher_that_could_not_take_all_calls_says_so(self):
        for options in ("--nodes 60", "--nodes 30 --max-restarts 1"):
            job = self.run_after("ulimit -n 50", f"{options} --node-rank 0 --startup-timeout 1s "
                                 f"--rendezvous 127.0.0.1:{self.port}")
            self.fails(job, "raise ulimit -n, which is 50")

    def test_a_lack_of_ports_is_named(self):
        ports = "echo 40000 40005 > /proc/sys/net/ipv4/ip_local_port_range"
        job = self.run_after(f"ip link set lo up && {ports}", "--ranks-per-node 8",
                             "unshare", "--map-root-user", "--net")
        self.fails(job, "ip_local_port_range", "--port")


class EarlyReturn(LaunchTest):
    CAUSE = "rank 5 (node 1) exited with status 5"

    def test_gives_its_status_whoever_notices(self):
        for where in ["world"] * 12 + ["team"] + ["plan"] * 4:
            self.fails(self.launch("--nodes 2 --ranks-per-node 3 --heap 1MiB", STEPPER, where),
                       self.CAUSE, status=5)

    def test_gives_its_status_to_the_launcher_of_its_machine(self):
        for where in ("world", "world", "world", "team"):
            jobs = [self.launch_node(node, "--ranks-per-node 5,1 --heap 1MiB", STEPPER, where)
                    for node in (0, 1)]
            self.fails(jobs[0], "rank 5", status=1)
            self.fails(jobs[1], self.CAUSE, status=5)


class Faults(LaunchTest):
    def start_stepping(self):
        job = self.launch("--nodes 2 --ranks-per-node 2", STEPPER)
        job.await_text("stepping", 4)
        return job

    def test_a_killed_rank(self):
        job = self.start_stepping()
        os.kill(*self.processes("stepping_rank", rank=3), signal.SIGKILL)
        self.fails(job, "rank 3 (node 1) was killed by SIGKILL")
        self.assertEqual(job.text.count("checkpoint written"), 3)

    def test_no_signal_that_a_program_may_handle_ends_the_engine(self):
        job = self.start_stepping()
        own = ("KILL", "STOP", "TSTP", "TTIN", "TTOU", "SEGV", "BUS", "FPE", "ILL")
        for number in signal.valid_signals() - {signal.Signals["SIG" + name] for name in own}:
            for engine in self.processes("landfall-engine"):
                os.kill(engine, number)
        os.kill(*self.processes("stepping_rank", rank=3), signal.SIGKILL)
        self.fails(job, "rank 3 (node 1) was killed by SIGKILL")
        self.assertNotIn("engine", job.text)

    def test_a_stopped_rank(self):
        job = self.start_stepping()
        os.kill(*self.processes("stepping_rank", rank=1), signal.SIGSTOP)
        self.fails(job, "failed: rank 1", "had to end rank 1")
        self.assertEqual(job.text.count("checkpoint written"), 3)

    def test_a_killed_launcher_with_stopped_engines(self):
        job = self.start_stepping()
        engines = self.processes("landfall-engine")
        self.assertEqual(len(engines), 2)
        for engine in engines:
            os.kill(engine, signal.SIGSTOP)
        job.process.kill()
        self.await_end_of_all()

    def test_a_whole_node_stopped_under_its_own_launcher(self):
        jobs = [self.launch_node(node, "--nodes 2", STEPPER) for node in (0, 1)]
        for job in jobs:
            job.await_text("stepping")
        for name in ("stepping_rank", "landfall-engine"):
            os.kill(*self.processes(name, node=1), signal.SIGSTOP)
        for job in jobs:
            self.fails(job, "node 1")


if __name__ == "__main__":
    main()
