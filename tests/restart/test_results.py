"""Results outlive a power cut that comes as soon as a caller may take the run for finished."""

import fcntl
import os
import shutil
import struct
import subprocess

from harness import BIN, LANDFALL, main
from test_file_systems import MountTest

MODEL = BIN / "late_results"


class PowerCuts(MountTest):
    """The results lie on neither the working folder's file system nor the checkpoints'."""

    def setUp(self):
        super().setUp()
        mkfs = shutil.which("mkfs.ext4", path="/usr/sbin:/sbin") or self.skipTest("no mkfs.ext4")
        self.image = self.dir.with_name("image")
        subprocess.run([mkfs, "-q", self.image, "16M"], check=True, stdout=subprocess.DEVNULL)
        self.results = self.mount("mount", "-o", "loop,commit=999,noauto_da_alloc", self.image,
                                  self.folder / "before")

    def assert_results_outlive_the_power(self, ranks):
        disk = os.open(self.results.parent, os.O_RDONLY)
        shut_down, without_flush = 0x8004587D, struct.pack("I", 2)
        fcntl.ioctl(disk, shut_down, without_flush)
        os.close(disk)
        self.kill_everything()
        results = self.mount("mount", "-o", "loop", shutil.copy(self.image, f"{self.image}.after"),
                             self.folder / "after")
        self.assertEqual(results.read_text(), "sum 7\n" * ranks)

    def test_after_the_launchers_status_0(self):
        self.succeeds(self.launch(f"--nodes 2 --job sea --checkpoint-dir {self.dir}", "sh", "-c",
                                  f"{MODEL} | cat >> {self.results}"))
        self.assert_results_outlive_the_power(2)

    def test_after_a_yes_to_a_script_that_goes_on_to_its_next_member(self):
        job = self.launch(f"--nodes 2 --job sea --checkpoint-dir {self.dir}", "sh", "-c",
                          f"{MODEL} {self.results} && {LANDFALL} finished && echo yes && sleep 600")
        job.await_text("yes", 2)
        self.assert_results_outlive_the_power(2)

    def alone(self, script):
        self.succeeds(self.start("sh", "-c", script, env={
            "LANDFALL_JOB": "sea", "LANDFALL_CHECKPOINT_DIR": str(self.dir)}))
        self.assert_results_outlive_the_power(1)

    def test_after_the_exit_of_a_rank_under_another_launcher(self):
        self.alone(f"{MODEL} {self.results}")

    def test_after_a_scripts_own_mark(self):
        self.alone(f"sum=$({MODEL}) && echo $sum > {self.results} && {LANDFALL} finish {self.dir}")


if __name__ == "__main__":
    main()
