"""Runs the benchmarks on small jobs. Usage: programs_test.py BIN_DIRECTORY MPIEXEC [TEST...]"""
import csv
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import unittest

BIN = pathlib.Path(sys.argv.pop(1))
MPIEXEC = sys.argv.pop(1)
SCRIPTS = pathlib.Path(__file__).parents[2] / "benchmarks"


def output_of(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def bench(arguments):
    output = output_of(BIN / "landfall", "bench", *arguments.split(), "--json")
    return json.loads(output.splitlines()[-1])


def campaign(script, *arguments):
    """Runs a script twice, since the second time must find nothing left to do."""
    with tempfile.NamedTemporaryFile("r") as results:
        for _ in range(2):
            output_of(sys.executable, "-B", SCRIPTS / script, results.name, "--bin", BIN,
                      "--repeats", "1", *arguments)
        return list(csv.DictReader(results))


class Programs(unittest.TestCase):
    def test_operations(self):
        blocks = {"alltoall": 36, "allgather": 36, "put": 36, "scatter": 6, "gather": 6,
                  "broadcast": 6, "barrier": 0, "halo": 24}
        others = ["alltoallv --skew", "alltoallv --density 30%", "allgatherv --skew", "scatterv",
                  "gatherv --skew", "alltoallv --plan", "broadcast --plan", "put --no-copy",
                  "halo --plan --memory malloc"]
        for operation in [*blocks, *others]:
            with self.subTest(operation):
                result = bench(f"{operation} --nodes 3 --ranks-per-node 3,1,2 --block 8193"
                               " --steps 4 --warmup 1")
                self.assertEqual(result["wrong_blocks"], 0)
                if operation in blocks:
                    self.assertEqual(result["bytes_per_step"], blocks[operation] * 8193)
        result = bench("allreduce --nodes 3 --ranks-per-node 3,1,2 --block 80 --steps 4")
        self.assertEqual((result["wrong_blocks"], result["bytes_per_step"]), (0, 480))

    def test_teams(self):
        layout = "--nodes 3 --ranks-per-node 3,2,2 --block 8200 --steps 3 --warmup 1 --teams"
        blocks = {"alltoall": 4 * 4 + 3 * 3, "gather --plan": 7, "broadcast": 7, "allreduce": 7}
        for operation in [*blocks, "alltoallv --skew --memory symmetric", "barrier"]:
            with self.subTest(operation):
                result = bench(f"{operation} {layout} 2")
                self.assertEqual(result["wrong_blocks"], 0)
                if operation in blocks:
                    self.assertEqual(result["bytes_per_step"], blocks[operation] * 8200)
        output = output_of(*MPIEXEC.split(), "-n", "3", BIN / "mpi-bench", "alltoall", "--teams=2",
                           "--block=100", "--steps=2", "--json")
        self.assertEqual(json.loads(output)["bytes_per_step"], 500)
        refused = subprocess.run([BIN / "landfall", "bench", "alltoall", *layout.split(), "8"],
                                 stderr=subprocess.PIPE, text=True)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("--teams: 8 are more than the job's 7 ranks", refused.stderr)

    def test_counters(self):
        # Symmetric buffers always take the entry vote. Others skip it if the step is quick.
        result = bench("alltoall --nodes 2 --ranks-per-node 4 --block 64k --steps 10 --warmup 0"
                       " --network none --memory symmetric")
        between_nodes = 10 * 8 * 4 * 65536
        self.assertGreater(result["udp_bytes"], between_nodes)
        self.assertLess(result["udp_bytes"], 4 * between_nodes, "each node must count only once")
        self.assertEqual(result["max_control_messages"], 2, "entry and commit, from the other node")

    def test_cpu_time(self):
        result = bench("alltoall --nodes 2 --ranks-per-node 2 --block 64k --steps 4")
        self.assertGreater(result["cpu_s_per_gb"], 0)
        self.assertNotIn("cpu_s_per_gb", bench("barrier --nodes 2 --steps 4"))

    def test_memory(self):
        for memory in ["symmetric", "malloc"]:
            for operation in ["alltoall", "alltoallv --skew", "gatherv --skew", "scatter"]:
                with self.subTest(memory=memory, operation=operation):
                    result = bench(f"{operation} --nodes 2 --ranks-per-node 2 --block 1MiB"
                                   f" --steps 2 --warmup 0 --memory {memory}")
                    self.assertEqual(result["wrong_blocks"], 0)

    def test_late(self):
        result = bench("alltoall --nodes 2 --ranks-per-node 2 --steps 10 --late 20ms")
        self.assertEqual(result["wrong_blocks"], 0)
        self.assertGreaterEqual(result["mean_ms"], 20, "every step waits for its late rank")

    def test_overlap(self):
        result = bench("alltoall --nodes 2 --ranks-per-node 1 --steps 5 --plan --compute 20ms")
        self.assertEqual(result["wrong_blocks"], 0)
        self.assertGreaterEqual(result["p50_ms"], 20)
        self.assertEqual(result["compute_ms"], 20)
        exposed_share = (result["p50_ms"] - 20) / result["alone_p50_ms"]
        self.assertAlmostEqual(result["hidden_share"], 1 - exposed_share, delta=0.001)

    def test_matrix(self):
        peer = f"{MPIEXEC} -n {{ranks}} {BIN / 'mpi-bench'}"
        rows = campaign("matrix.py", "--layouts", "2x1", "--blocks", "1000", "--peer", "mpi", peer)
        self.assertEqual([row["library"] for row in rows],
                         ["landfall", "mpi", "mpi + barrier"] * 17)
        self.assertEqual({(row["status"], row["wrong_blocks"]) for row in rows}, {("ok", "0")})

    def need_namespaces(self):
        if subprocess.run(["unshare", "--map-root-user", "--net", "true"]).returncode != 0:
            give_up = self.fail if os.environ.get("CI") == "true" else self.skipTest
            give_up("this user may make no namespaces")

    def test_one_node(self):
        self.need_namespaces()
        cpus = sorted(os.sched_getaffinity(0))[:4]
        if len(cpus) < 2:
            self.skipTest("it needs two cores")
        for options in [], ["--malloc", "--apart"]:
            output = output_of("taskset", "-c", ",".join(map(str, cpus)), "env", "NODES=6",
                               f"BIN={BIN}", SCRIPTS / "one-node", "--block=128KiB", "--steps=5",
                               *options)
            result = json.loads(output.splitlines()[-1])
            self.assertEqual((result["peers"], result["wrong_blocks"]), (5, 0))
            self.assertGreater(result["steps_per_second"], 0)

    def test_mpi_on_emulated_nodes(self):
        self.need_namespaces()
        block, steps = 1 << 20, 3
        for nodes, per_node in (1, 4), (2, 2), (4, 1):
            run = subprocess.run(
                [SCRIPTS / "mpirun-nodes", str(nodes), str(per_node), BIN / "mpi-bench", "alltoall",
                 f"--block={block}", f"--steps={steps}", "--warmup=0"],
                stderr=subprocess.PIPE, text=True)
            self.assertEqual(run.returncode, 0, run.stderr)
            crossed = int(re.search(r"(\d+) bytes crossed sockets", run.stderr)[1])
            self.assertEqual(round(crossed / steps / block), 4 * (4 - per_node))
        rows = campaign("matrix.py", "--layouts", "2x1", "--blocks", "1000",
                        "--operations", "alltoall --late 1ms")
        self.assertEqual([(row["library"], row["status"]) for row in rows],
                         [("landfall", "ok"), ("Open MPI", "ok"), ("Open MPI + barrier", "ok")])

    def test_one_sided_latency(self):
        output = output_of(BIN / "landfall", "run", "--nodes", "2", "--ranks-per-node", "2",
                           "--heap", "80MiB", "--", BIN / "one-sided-latency")
        result = json.loads(output.splitlines()[-1])
        self.assertEqual(len(result), 4)
        self.assertGreater(min(result.values()), 0)

    def test_padded_numbers(self):
        run = [BIN / "landfall", "run", "--nodes", "2", "--"]
        output = output_of(*run, BIN / "failures-at-scale", "target-fence", "--block", "0100",
                           "--steps", "010", "--rounds", "09")
        results = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
        self.assertEqual([(each["block_bytes"], each["steps"]) for each in results],
                         [(100, 10)] * 9)
        output_of(*run, BIN / "restart-bench", "--state", "0800", "--rounds", "09")

    def test_fences(self):
        rows = campaign("failures_measure.py", "--rounds", "1",
                        "--experiments", "fence", "--layouts", "3x2")
        self.assertEqual([(row["status"], row["wrong_blocks"]) for row in rows], [("ok", "0")] * 7)

    def test_tree_messages(self):
        rows = campaign("failures_measure.py", "--rounds", "1",
                        "--experiments", "counter",
                        "--layouts", "6x1", "36x1")
        self.assertEqual({row["status"] for row in rows}, {"ok"})
        few, many = (int(row["max_control_messages"]) for row in rows
                     if row["operation"] == "tree-barrier")
        self.assertLess(few, many)
        self.assertLess(many, 3 * few, "squaring the nodes should about double the messages")

    def test_leaving_early(self):
        naive, ours = campaign("failures_measure.py", "--rounds", "1",
                               "--experiments", "early", "--layouts", "4x2")
        self.assertGreater(int(naive["wrong_on_return"]), 0)
        self.assertEqual((ours["status"], ours["wrong_on_return"]), ("ok", "0"))


unittest.main()
