"""Jobs under the limits that containers and batch systems set."""

import os
import re
import shutil
import subprocess
from collections import Counter
from pathlib import Path

from harness import BIN, LANDFALL, LaunchTest, main, wait_for

RANK = BIN / "fit_rank"
MIB = 1 << 20


class ControlGroups(LaunchTest):
    """Folders stand in for control groups, in mount namespaces of the test's own."""

    def setUp(self):
        super().setUp()
        probe = ["unshare", "-Urm", "mount", "--bind", self.folder, "/sys/fs/cgroup"]
        if not shutil.which("unshare") or subprocess.run(probe, capture_output=True).returncode:
            self.cannot_run("needs user and mount namespaces")

    def make_group(self, name, limit, used=0):
        """With the files of both versions, since the kernel decides which are read."""
        group = self.folder / name
        files = {"memory.max": limit, "memory.current": used,
                 "memory/memory.limit_in_bytes": limit, "memory/memory.usage_in_bytes": used}
        for file, value in files.items():
            (group / file).parent.mkdir(parents=True, exist_ok=True)
            (group / file).write_text(f"{value}\n")

    def run_in(self, group, options, way="heap"):
        """`group` is a word for each rank's shell."""
        enter = f'mount --bind {group} /sys/fs/cgroup && exec "$0" {way}'
        return self.start("unshare", "-Ur", LANDFALL, "run", *options.split(), "--",
                          "unshare", "-m", "sh", "-c", enter, RANK)

    def test_ranks_share_a_quarter_of_their_groups_limit(self):
        self.make_group("all", 256 * MIB)
        text = self.succeeds(self.run_in("all", "--nodes 2 --ranks-per-node 4"))
        self.assertIn("the heap holds 8 MiB", text)

    def test_the_default_leaves_room_in_a_group_that_is_nearly_full(self):
        self.make_group("all", 1024 * MIB, used=1000 * MIB)
        text = self.succeeds(self.run_in("all", "--ranks-per-node 4"))
        self.assertIn("the heap holds 3 MiB", text)

    def test_a_limit_for_each_rank_is_not_divided_among_them(self):
        for rank, limit in enumerate([200, 200, 40, 200]):
            self.make_group(f"rank{rank}", limit * MIB)
        own, layout = "rank$LANDFALL_RANK", "--nodes 2 --ranks-per-node 2"
        self.assertIn("the heap holds 10 MiB", self.succeeds(self.run_in(own, layout)))
        self.assertIn("holds 30 MiB", self.succeeds(self.run_in(own, layout + " --heap 30MiB")))
        self.fails(self.run_in(own, layout + " --heap 50MiB"),
                   "rank 2", "control group's 40 MiB", "lower --heap")

    def allocate_late(self, options, used):
        """Once the job has started, `used` MiB of rank 2's group are taken."""
        for rank in range(4):
            self.make_group(f"rank{rank}", 1024 * MIB)
        job = self.run_in("rank$LANDFALL_RANK", f"--nodes 2 --ranks-per-node 2 {options}", "late")
        job.await_text("paused")
        self.make_group("rank2", 1024 * MIB, used * MIB)
        (self.folder / "go").touch()
        return Counter(re.findall(".*: .* MiB", self.succeeds(job)))

    def test_the_default_heap_gets_its_pages_as_it_is_allocated(self):
        self.assertEqual(self.allocate_late("", 0),
                         {"at first: 1 MiB": 4, "allocate: 20 MiB": 4, "reallocate: 30 MiB": 4})

    def test_pages_that_one_rank_lacks_are_an_error_for_all_and_kept_by_none(self):
        self.assertEqual(self.allocate_late("", 1010),
                         {"at first: 1 MiB": 4, "allocate gave out_of_memory of rank 2: 1 MiB": 4,
                          "reallocate gave out_of_memory of rank 2: 1 MiB": 4})

    def test_a_heap_that_was_asked_for_has_its_pages_from_the_start(self):
        self.assertEqual(self.allocate_late("--heap 40MiB", 1010),
                         {"at first: 40 MiB": 4, "allocate: 40 MiB": 4, "reallocate: 40 MiB": 4})

    def test_a_checkpoint_leaves_some_of_the_group_free(self):
        self.make_group("all", 1024 * MIB, used=1008 * MIB)
        text = self.succeeds(self.run_in("all", "--nodes 2 --heap 1MiB", "checkpoint"))
        self.assertEqual(text.count("out_of_memory"), 2, text)

    def test_a_quota_of_cpu_time_counts_as_that_many_cores(self):
        def count_lanes():
            job = self.run_in("all", "--ranks-per-node 4 --engine-cpus 0-1023", "pause")
            job.await_text("paused")
            engine, = self.processes("landfall-engine")
            tasks = Path(f"/proc/{engine}/task")
            lanes = sum(name.read_text().startswith("lane-") for name in tasks.glob("*/comm"))
            (self.folder / "go").touch()
            self.succeeds(job)
            wait_for(lambda: not self.processes(), "the engine's exit")
            return lanes

        self.make_group("all", 1024 * MIB)
        self.assertEqual(count_lanes(), 4)
        (self.folder / "all/cpu").mkdir()
        for file, text in [("cpu.max", "2000 1000"), ("cpu/cpu.cfs_quota_us", "2000"),
                           ("cpu/cpu.cfs_period_us", "1000")]:
            (self.folder / "all" / file).write_text(text)
        self.assertEqual(count_lanes(), 2)


class Cpus(LaunchTest):
    def setUp(self):
        super().setUp()
        self.cpus = sorted(os.sched_getaffinity(0))
        if len(self.cpus) < 2:
            self.cannot_run("needs two CPUs")

    def cpus_of_lanes(self, job):
        job.await_text("paused")
        engine, = self.processes("landfall-engine")
        found = [os.sched_getaffinity(int(task.name))
                 for task in Path(f"/proc/{engine}/task").iterdir()
                 if (task / "comm").read_text().startswith("lane-")]
        (self.folder / "go").touch()
        self.succeeds(job)
        return found

    def test_an_engine_keeps_to_those_of_its_bound_ranks(self):
        cpu = self.cpus[-1]
        job = self.start(LANDFALL, "run", "env", "-u", "LANDFALL_ENGINE_CPUS",
                         "taskset", "-c", cpu, RANK, "pause")
        self.assertEqual(self.cpus_of_lanes(job), [{cpu}])

    def test_lanes_keep_to_those_near_their_card(self):
        cpu = self.cpus[-1]
        card = "/sys/class/net/lo/device"
        enter = (f"mount -t tmpfs net /sys/class/net && mkdir -p {card} && "
                 f'echo {cpu} > {card}/local_cpulist && exec "$@"')
        prefix = ["unshare", "-Urm", "sh", "-c", enter, "sh"]
        if subprocess.run([*prefix, "true"], capture_output=True).returncode:
            self.cannot_run("needs user and mount namespaces")
        self.assertEqual(self.cpus_of_lanes(self.start(*prefix, LANDFALL, "run", RANK, "pause")),
                         [{cpu}])


class RealControlGroup(LaunchTest):
    def setUp(self):
        super().setUp()
        own = re.search(r":memory:(.*)|$", Path("/proc/self/cgroup").read_text())[1]
        group = Path(f"/sys/fs/cgroup/memory{own}/landfall-test-{os.getpid()}")
        if not os.access(group.parent / "memory.limit_in_bytes", os.W_OK):
            self.skipTest("needs root, and the memory controller of version 1")
        group.mkdir()
        self.addCleanup(group.rmdir)
        self.addCleanup(wait_for, lambda: not (group / "cgroup.procs").read_text(), "all exits")
        (group / "memory.limit_in_bytes").write_text(str(600 * MIB))
        self.members = group / "cgroup.procs"

    def run_in_group(self, options, way):
        return self.start("sh", "-c", 'echo $$ > "$0" && exec "$@"', self.members, LANDFALL, "run",
                          *options.split(), "--", RANK, way)

    def test_ranks_that_reserve_too_much_at_once_are_refused_and_not_killed(self):
        job = self.run_in_group("--nodes 2 --ranks-per-node 8 --heap 1MiB", "checkpoint")
        self.assertEqual(self.succeeds(job).count("out_of_memory"), 16)

    def test_so_are_jobs_that_start_together_and_fit_only_alone(self):
        jobs = [self.run_in_group("--ranks-per-node 4 --heap 100MiB", "pause") for _ in range(2)]
        wait_for(lambda: all("paused" in job.text or job.process.poll() is not None
                             for job in jobs), "the start")
        (self.folder / "go").touch()
        refused = [job for job in jobs if job.finish() != 0]
        self.assertTrue(refused)
        for job in refused:
            self.fails(job, "MiB")
            self.assertNotIn("SIGKILL", job.text)


class AddressSpace(LaunchTest):
    def run_within(self, kibibytes, options, *arguments):
        return self.start("sh", "-c", f'ulimit -v {kibibytes} && exec "$@"', "sh", LANDFALL, "run",
                          *options.split(), "--", RANK, *arguments)

    def test_a_job_runs_or_names_the_limit(self):
        for kibibytes in range(40_000, 200_000, 16_000):
            with self.subTest(kibibytes):
                job = self.run_within(kibibytes, "--nodes 2 --ranks-per-node 4")
                if job.finish() != 0:
                    self.assertIn("ulimit -v", job.text)

    def test_the_default_heap_makes_way(self):
        for kibibytes in (300_000, 700_000, 1_100_000):
            self.succeeds(self.run_within(kibibytes, "--ranks-per-node 8"))

    def test_heaps_that_the_engine_cannot_map(self):
        self.fails(self.run_within(500_000, "--ranks-per-node 4 --heap 128MiB"), "ulimit -v")

    def test_the_engine_needs_no_addresses_for_its_verdict(self):
        self.succeeds(self.run_within(1 << 20, "--nodes 2 --ranks-per-node 16", "split"))

    def test_a_rank_that_cannot_map_its_neighbours_buffer_ends_the_job(self):
        job = self.launch("--ranks-per-node 2", RANK, "exhaust")
        self.fails(job, "rank 0", "ulimit -v")
        self.assertNotIn("exchanged", job.text)


if __name__ == "__main__":
    main()
