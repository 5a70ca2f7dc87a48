"""Checkpoints on real file systems: one that two machines share, and one that loses its power."""

import ctypes
import fcntl
import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

from harness import main
from test_disk import SAVER, DiskTest

SFTP_SERVER = Path("/usr/lib/openssh/sftp-server")
CLONE_NEWNS = 0x20000


class MountTest(DiskTest):
    def setUp(self):
        super().setUp()
        if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
            self.skipTest("it needs root")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)

    def mount(self, *command):
        """The last word is the folder."""
        command[-1].mkdir()
        done = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL)
        if done.returncode != 0:
            self.skipTest(f"this machine does not allow {command[0]}")
        self.addCleanup(subprocess.run, ["umount", "--lazy", command[-1]])
        return command[-1] / "saved"


class SshfsTest(MountTest):
    """Each mount keeps the listing of a folder for as long as the test takes."""

    AS_USER = ""

    def setUp(self):
        super().setUp()
        if not shutil.which("sshfs") or not SFTP_SERVER.exists():
            self.skipTest("it needs sshfs and sftp-server")
        for folder in self.folder, self.dir.parent:
            folder.chmod(0o755)
        if subprocess.call([*self.AS_USER.split(), "test", "-x", self.dir.parent]) != 0:
            self.skipTest("another user cannot reach the temporary folder")
        serve = self.folder / "serve"
        serve.write_text(f"#!/bin/sh\nexec {self.AS_USER} {SFTP_SERVER}\n")
        serve.chmod(0o755)
        self.machines = [self.mount("sshfs", "-o", f"ssh_command={serve},dcache_dir_timeout=999",
                                    f"none:{self.dir.parent}", self.folder / name) for name in "ab"]


class SshfsOfAColleague(SshfsTest):
    AS_USER = "setpriv --reuid 65534 --regid 65534 --clear-groups"

    def test_runs_take_turns_in_a_folder_that_another_user_has_made(self):
        self.addCleanup(os.umask, os.umask(0))
        self.run_saver("--nodes 2", "save=1 unfinished")
        for step in range(2, 6):
            self.dir = self.machines[step % 2]
            text = self.run_saver("--nodes 2", f"restore save={step} unfinished")
            self.assertIn(f"restored {step - 1} whole", text)
        self.assertEqual(self.listing(), [(5, "whole"), (4, "whole")])


class Sshfs(SshfsTest):
    def test_the_users_files_keep_their_dates(self):
        self.dir.mkdir()
        own = self.dir / "input.nc"
        own.touch()
        os.utime(own, (10 ** 9, 10 ** 9))
        self.dir = self.machines[0]
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.assertEqual(self.listing(), [(1, "whole")])
        self.assertEqual(own.stat().st_mtime, 10 ** 9)

    def test_runs_take_turns_on_two_machines(self):
        for step in range(1, 5):
            self.dir = self.machines[step % 2]
            text = self.run_saver("--nodes 2", f"restore save={step} unfinished")
            self.assertIn(f"restored {step - 1 or 'nothing'}", text)
        self.dir = self.machines[1]
        self.assertEqual(self.listing(), [(4, "whole"), (3, "whole")])

    def test_each_machine_restores_what_both_have_written(self):
        steps = ("resize=2000000@0 save=1 wait_for_disk save=2 wait_for_disk say=done "
                 "await_file=never")
        jobs = [self.launch_node(node, f"--nodes 2 --checkpoint-dir {folder}", "env",
                                 "LANDFALL_JOB=sea", SAVER, *steps.split())
                for node, folder in enumerate(self.machines)]
        jobs[0].await_text("done")
        self.kill_everything()
        self.assertEqual(jobs[0].text.count("the disk has it"), 2, jobs[0].text)
        for self.dir in reversed(self.machines):
            text = self.run_saver("--nodes 2", "resize_as_saved restore unfinished")
            self.assertEqual(text.count("restored 2 whole"), 2, text)

    def test_a_job_is_refused_what_another_has_saved_since_its_machine_last_looked(self):
        self.dir = self.machines[0]
        first = self.saver("--nodes 2", "restore await_file=go save=1 unfinished")
        first.await_text("restored nothing", 2)
        self.dir = self.machines[1]
        self.assertEqual(self.listing(), [])
        self.touch("go")
        self.succeeds(first)
        self.assert_refuses("had 2 ranks, and this one has 3", "--nodes 3")

    def test_a_job_that_wakes_sees_the_claim_of_the_other_machine(self):
        self.dir = self.machines[0]
        old = self.saver("--nodes 2", "save=1 wait_for_disk await_file=go save=2 wait_for_disk")
        old.await_text("the disk has it", 2)
        writers = self.processes("landfall-writer")
        self.freeze(writers)
        self.listing()
        self.dir = self.machines[1]
        self.assert_restores(1)
        self.signal_all(writers, signal.SIGCONT)
        self.touch("go")
        self.assertEqual(self.succeeds(old).count("the disk lacks it"), 2, old.text)
        self.assertIn("a later job has taken over", old.text)
        self.assertEqual(self.listing(), [(1, "whole")])


class PowerCuts(MountTest):
    def test_what_is_reported_on_disk_outlives_the_loss_of_all_that_was_not_synced(self):
        mkfs = shutil.which("mkfs.ext4", path="/usr/sbin:/sbin") or self.skipTest("no mkfs.ext4")
        image = self.dir.with_name("image")
        subprocess.run([mkfs, "-q", image, "64M"], check=True, stdout=subprocess.DEVNULL)
        self.dir = self.mount("mount", "-o", "loop,commit=999,noauto_da_alloc", image,
                              self.folder / "before")
        job = self.saver("--nodes 2", "save=1 wait_for_disk save=2 wait_for_disk await_file=never")
        job.await_text("the disk has it", 4)
        self.freeze(self.processes())
        (self.dir.parent / "control").write_text("not synced")
        disk = os.open(self.dir, os.O_RDONLY)
        shut_down, without_flush = 0x8004587D, struct.pack("I", 2)
        fcntl.ioctl(disk, shut_down, without_flush)
        os.close(disk)
        self.kill_everything()
        self.dir = self.mount("mount", "-o", "loop", shutil.copy(image, f"{image}.after"),
                              self.folder / "after")
        control = self.dir.parent / "control"
        self.assertFalse(control.exists() and control.read_text() == "not synced")
        self.assert_restores(2)


if __name__ == "__main__":
    main()
