"""Jobs under the limits that containers and batch systems set."""

import shutil
import subprocess

from harness import BIN, LANDFALL, LaunchTest, main

RANK = BIN / "fit_rank"
MIB = 1 << 20


class ControlGroups(LaunchTest):
    """Folders stand in for control groups, in mount namespaces of the test's own."""

    def setUp(self):
        super().setUp()
        probe = ["unshare", "-Urm", "mount", "--bind", self.folder, "/sys/fs/cgroup"]
        if not shutil.which("unshare") or subprocess.run(probe, capture_output=True).returncode:
            self.skipTest("needs user and mount namespaces")

    def make_group(self, name, limit, used=0):
        """With the files of both versions, since the kernel decides which are read."""
        group = self.folder / name
        files = {"memory.max": limit, "memory.current": used,
                 "memory/memory.limit_in_bytes": limit, "memory/memory.usage_in_bytes": used}
        for file, value in files.items():
            (group / file).parent.mkdir(parents=True, exist_ok=True)
            (group / file).write_text(f"{value}\n")

    def run_in(self, group, options):
        """`group` is a word for each rank's shell."""
        enter = f'mount --bind {group} /sys/fs/cgroup && exec "$0" heap'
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


if __name__ == "__main__":
    main()
