"""Under --hosts, the ranks' standard output lands on another machine than theirs."""

from harness import BIN, LANDFALL, main
from test_hosts import SAVER, HostsTest


class Syncs(HostsTest):
    def test_a_run_is_finished_only_once_its_output_is_synced_there(self):
        line = (f"--hosts n[0-1] --checkpoint-dir {self.folder}/saved", SAVER, "restore", "save=1")
        job = self.on_hosts(*line, env={"LD_PRELOAD": str(BIN / "libunsyncable_output.so")})
        self.fails(job, "sync the output")
        self.assertEqual(self.start(LANDFALL, "finished", "saved").finish(), 1)
        self.assertIn("restored 1 whole", self.succeeds(self.on_hosts(*line)))
        self.assertEqual(self.start(LANDFALL, "finished", "saved").finish(), 0)


if __name__ == "__main__":
    main()
