"""A checkpoint counts as on disk only with the output that belongs to it."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess

from harness import LANDFALL, main, wait_for
from test_disk import SAVER, FailingDiskTest
from test_file_systems import SFTP_SERVER, MountTest


class GivenUp(FailingDiskTest):
    def test_a_checkpoint_that_one_launcher_lacks_never_reaches_the_disk(self):
        job = self.saver("--nodes 3 --max-restarts 1", "restore save=1#0 wait_for_disk#0 "
                         "await_file=go save=2#0 await_file=never")
        job.await_text("the disk has it", 3)
        self.touch("fatal_store_on_0", "go")
        job.await_text("restored 1 whole", 3)
        self.kill_everything()
        self.assertNotIn((2, "whole"), self.listing())
        self.assert_restores(1, "--nodes 3", 3)

    def test_nor_does_a_paused_writer_finish_one_after_a_run_has_gone_back(self):
        self.touch("lockless")
        old = self.saver("--nodes 1", "save=1 wait_for_disk await_file=slow_record save=2 "
                         "wait_for_disk await_file=never")
        old.await_text("the disk has it")
        self.touch("slow_record")
        wait_for((self.folder / "renaming").exists, "the record")
        writers = self.processes("landfall-writer")
        self.freeze(writers)
        self.mend("slow_record")
        self.saver("--nodes 1", "restore await_file=never").await_text("restored 1 whole")
        self.signal_all(writers, signal.SIGCONT)
        old.await_text("the disk lacks it")
        self.kill_everything()
        self.assertNotIn((2, "whole"), self.listing())


class LostWrites(FailingDiskTest):
    """One sync fails, and the next would succeed."""

    STEPS = "restore save=1#0 wait_for_disk#0 await_file=go save=2#0 "

    def lose_a_write(self, job, *faults):
        job.await_text("the disk has it")
        self.touch("lost_write", *faults, "go")

    def assert_goes_back(self, job):
        self.assertNotEqual(job.finish(), 0, job.text)
        self.assertIn("has lost a write", job.text)
        self.assertNotIn("restart 1", job.text)
        self.await_end_of_all()
        self.assert_restores(1, "--nodes 1", 1)

    def test_the_run_ends_without_a_restart(self):
        job = self.saver("--max-restarts 1 --grace 1000s", self.STEPS + "save_until=never#0")
        self.lose_a_write(job)
        self.assert_goes_back(job)

    def test_also_at_its_last_checkpoint(self):
        job = self.saver("--max-restarts 1", self.STEPS + "leave")
        self.lose_a_write(job)
        self.assert_goes_back(job)

    def test_also_if_its_ranks_have_died_by_then(self):
        job = self.saver("--max-restarts 1", self.STEPS + "raise=9#0")
        self.lose_a_write(job, "stalled")
        job.await_text("saved 2")
        wait_for(lambda: not self.processes("saving_rank"), "the rank's end")
        self.mend("stalled")
        self.assert_goes_back(job)

    def test_no_other_node_stands_in_for_the_one_that_was_told(self):
        job = self.saver("--nodes 2", self.STEPS.replace("#0", "") + "wait_for_disk")
        job.await_text("the disk has it", 2)
        self.touch("lost_write", "go")
        self.fails(job, "has lost a write")
        self.assert_restores(1)

    def test_also_under_another_launcher(self):
        job = self.start(SAVER, *self.STEPS.replace("#0", "").split(),
                         env={"LANDFALL_JOB": "sea", "LANDFALL_CHECKPOINT_DIR": str(self.dir)})
        self.lose_a_write(job)
        self.assert_goes_back(job)


class ImageTest(MountTest):
    def make(self, kind, image, size, *options):
        mkfs = shutil.which(f"mkfs.{kind}", path="/usr/sbin:/sbin") or self.skipTest(f"no {kind}")
        image.touch()
        os.truncate(image, size << 20)
        subprocess.run([mkfs, "-q", *options, image], check=True, stdout=subprocess.DEVNULL)
        return image

    def mount_image(self, image, name, options="loop"):
        return self.mount("mount", "-o", options, image, self.folder / name).parent

    def working_in(self, folder, steps):
        return self.start("env", "-C", folder, LANDFALL, "run", "--job", "sea", "--checkpoint-dir",
                          self.dir, "--", SAVER, *steps.split())


class FailingDevices(ImageTest):
    def thin_disk(self, name):
        """It loses what is written beyond the room of its pool."""
        pool = self.mount("mount", "-t", "tmpfs", "-o", "size=16m", "none",
                          self.folder / f"{name}-pool").parent
        image = self.make("ext4", pool / "thin", 64, "-b4096", "-N64", "-O^has_journal",
                          "-econtinue", "-Elazy_itable_init=0,nodiscard")
        subprocess.run(["fallocate", "-l6M", image], check=True)  # For the tables.
        return self.mount_image(image, name)

    def lose_a_write(self, disk, is_told=True):
        (disk / "snapshot").write_bytes(b"x" * (20 << 20))
        subprocess.run(["sync", "-f", disk] if is_told else ["sync", disk / "snapshot"],
                       stderr=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "remount,size=80m", f"{disk}-pool"], check=True)

    def test_a_lost_write_counts_even_if_another_process_is_told_first(self):
        for name, steps in ("checkpoint", "{} save=2"), ("end", "leave {}"):
            self.dir = self.dir.with_name(name)
            disk = self.thin_disk(name)
            job = self.working_in(disk, "save=1 wait_for_disk "
                                  + steps.format(f"say=ready await_file=../go-{name}"))
            job.await_text("ready")
            self.lose_a_write(disk)
            self.touch(f"go-{name}")
            self.fails(job, "has lost a write")
            self.assertEqual(self.start(LANDFALL, "finished", self.dir).finish(), 1)
            self.assertEqual(self.listing(), [(1, "whole")])

    def test_a_result_that_is_lost_in_the_ranks_own_folder_fails_the_run(self):
        disk = self.thin_disk("disk")
        job = self.launch(f"--checkpoint-dir {self.dir}", "env", "-C", disk, SAVER, "save=1",
                          "leave", "say=ready", "await_file=../go")
        job.await_text("ready")
        self.lose_a_write(disk, is_told=False)
        self.touch("go")
        self.fails(job)
        self.assertIn("has lost a write", job.text)

    def test_a_loss_on_the_disk_of_the_checkpoints_ends_the_run_only_if_that_holds_output(self):
        for name in "with", "without":
            disk = self.thin_disk(name)
            self.dir = disk / "saved"
            job = self.saver("--nodes 1", f"save=1 wait_for_disk await_file=go-{name} save=2")
            job.await_text("the disk has it")
            (disk / "snapshot").touch()
            if name == "without":
                os.chown(disk / "snapshot", 65534, 65534)
            self.lose_a_write(disk)
            self.touch(f"go-{name}")
            self.assertEqual(job.finish() == 0, name == "without", job.text)

    def test_a_full_xfs_is_seen_though_it_shows_free_blocks(self):
        disk = self.mount_image(self.make("xfs", self.dir.with_name("image"), 300), "disk")
        job = self.launch("--nodes 1 --max-restarts 1", SAVER, "restore", f"register={disk}/series",
                          f"append={disk}/series", "save=1#0", "await_file=go",
                          f"append={disk}/series", "save=2")
        job.await_text("saved 1")
        with open(disk / "filler", "w") as filler:
            for size in 1 << 24, 1 << 20, 1 << 16, 1 << 12:
                try:
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
                except OSError:
                    pass
        self.touch("go")
        self.fails(job, "No space left")
        self.assertNotIn("saved 2", job.text)


class PowerCuts(ImageTest):
    STEPS = "save=1 wait_for_disk await_file=never"

    def setUp(self):
        super().setUp()
        self.image = self.make("ext4", self.dir.with_name("image"), 32)
        self.disk = self.mount_image(self.image, "before", "loop,commit=999,noauto_da_alloc")

    def cut_the_power(self):
        disk = os.open(self.disk, os.O_RDONLY)
        shut_down, without_flush = 0x8004587D, struct.pack("I", 2)
        fcntl.ioctl(disk, shut_down, without_flush)
        os.close(disk)
        self.kill_everything()
        return self.mount_image(shutil.copy(self.image, f"{self.image}.after"), "after")

    def assert_outlives_the_power(self, name):
        self.assertEqual((self.cut_the_power() / name).read_text(), "step 1\n")

    def test_closed_files_beside_the_checkpoints(self):
        self.dir = self.disk / "saved"
        (self.disk / "snapshot").write_text("step 1\n")
        self.saver("--nodes 2", self.STEPS).await_text("the disk has it", 2)
        self.assert_outlives_the_power("snapshot")

    def test_closed_files_in_a_working_folder_that_cannot_be_listed(self):
        (self.disk / "snapshot").write_text("step 1\n")
        self.disk.chmod(0o311)
        self.start("setpriv", "--bounding-set=-dac_override,-dac_read_search", "env", "-C",
                   self.disk, LANDFALL, "run", "--checkpoint-dir", self.dir, "--", SAVER,
                   *self.STEPS.split()).await_text("the disk has it")
        self.assert_outlives_the_power("snapshot")

    def test_closed_files_beside_a_folder_of_registered_ones_that_was_taken_away(self):
        first = self.disk / "first"
        first.mkdir()
        job = self.saver("--nodes 1", f"restore await_file=go register={first}/series "
                         f"append={first}/series save=1 await_file=on wait_for_disk "
                         "await_file=never")
        job.await_text("restored nothing")
        writers = self.processes("landfall-writer")
        self.freeze(writers)
        self.touch("go")
        job.await_text("saved 1")
        shutil.rmtree(first)
        (self.disk / "snapshot").write_text("step 1\n")
        self.signal_all(writers, signal.SIGCONT)
        self.touch("on")
        job.await_text("the disk has it")
        self.assert_outlives_the_power("snapshot")

    def test_a_checkpoint_that_has_just_been_copied(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        self.dir = shutil.copytree(self.dir, self.disk / "saved")
        self.saver("--nodes 2", "restore wait_for_disk await_file=never").await_text("has it", 2)
        self.dir = self.cut_the_power() / "saved"
        self.assert_restores(1)

    def serve_by_fuse(self):
        if not shutil.which("sshfs") or not SFTP_SERVER.exists():
            self.skipTest("it needs sshfs and sftp-server")
        serve = self.folder / "serve"
        serve.write_text(f"#!/bin/sh\nexec {SFTP_SERVER}\n")
        serve.chmod(0o755)
        return self.mount("sshfs", "-o", f"ssh_command={serve}", f"none:{self.disk}",
                          self.folder / "client").parent

    def test_closed_files_on_fuse_beside_any_registered_one(self):
        client = self.serve_by_fuse()
        for name in "ab":
            (client / name).mkdir()
        self.saver("--nodes 1", "restore " + " ".join(
            f"register=client/{name}/log append=client/{name}/log" for name in "ab")
            + f" append=client/b/snapshot {self.STEPS}").await_text("the disk has it")
        self.assert_outlives_the_power("b/snapshot")

    def test_closed_files_on_fuse(self):
        client = self.serve_by_fuse()
        (client / "out").mkdir()
        (client / "out/snapshot").write_text("step 1\n")
        self.working_in(client, self.STEPS).await_text("the disk has it")
        self.assert_outlives_the_power("out/snapshot")

    def test_closed_files_of_a_node_whose_writer_has_not_run(self):
        job = self.launch(f"--nodes 2 --job sea --checkpoint-dir {self.dir}", "sh", "-c", f"""
            [ $LANDFALL_RANK = 0 ] || cd {self.disk}
            exec {SAVER} restore await_file={self.folder}/go append=snapshot save=1 \
                await_file=never""")
        job.await_text("restored nothing", 2)
        self.freeze(self.processes("landfall-writer"))
        self.touch("go")
        job.await_text("saved 1", 2)
        self.assert_outlives_the_power("snapshot")


if __name__ == "__main__":
    main()
