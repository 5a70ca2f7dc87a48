"""What operators, and the systems around a job, do to its folder of checkpoints."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from harness import FINISHED_BEFORE, LANDFALL, main, status_of
from test_disk import SAVER, DiskTest
from test_file_systems import MountTest, SshfsTest


class Folders(DiskTest):
    def test_an_unpacked_backup_does_not_take_on_the_mark_of_another_run(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        backup = self.dir.rename(self.dir.with_name("backup"))
        self.run_saver("--nodes 2", "restore save=7")
        others = self.newest()
        shutil.copytree(backup, self.dir, dirs_exist_ok=True)
        self.assertNotEqual(self.start(LANDFALL, "finished", self.dir).finish(), 0)
        self.assert_refuses("the files of two runs")
        shutil.rmtree(others)
        self.assertIn("restored 1 whole", self.run_saver("--nodes 2", "restore save=7"))

    def test_a_purge_of_old_files_does_not_make_a_run_begin_afresh(self):
        self.run_saver("--nodes 2", "save=1 unfinished")
        subprocess.run(["find", self.dir, "-type", "f", "!", "-name", "released", "-delete"])
        self.listing(status=1)
        self.fails(self.saver("--nodes 2", "restore"), "is damaged or missing")

    def test_a_finished_run_is_not_started_though_its_line_found_no_room(self):
        self.run_saver("--nodes 2", "save=1")
        for line in self.dir.glob("*/claim-*/line-*"):
            line.unlink()
        self.assertEqual(self.saver("--nodes 2", "save=1").finish(), FINISHED_BEFORE)

    def test_a_slip_in_the_option_makes_no_folder(self):
        for option, cause in (("--checkpoint-dir --max-restarts=3", "the DIR is missing"),
                              ("--checkpoint-dir=~/saved", "has not expanded")):
            self.fails(self.launch(option, SAVER, "save=1"), cause, status=2)


class Sshfs(SshfsTest):
    def test_a_folder_that_another_machine_has_removed_has_not_finished(self):
        real, self.dir = self.dir, self.machines[0]
        self.run_saver("--nodes 2", "restore save=1")
        self.assertEqual(self.start(LANDFALL, "finished", self.dir).finish(), 0)
        shutil.rmtree(real)
        self.assertEqual(self.start(LANDFALL, "finished", self.dir).finish(), 2)

    def test_nothing_is_started_while_the_disk_does_not_say_whether_the_line_has_finished(self):
        self.dir = self.machines[0]
        self.run_saver("--nodes 2", "say=began save=1")
        servers = self.servers()
        self.freeze(servers)
        try:
            job = self.saver("--nodes 2 --startup-timeout 2s", "say=began save=1")
            job.await_text("cannot tell whether this line has finished")
        finally:
            self.signal_all(servers, signal.SIGCONT)
        self.assertEqual(job.finish(), 2)
        self.assertNotIn("began", job.text)

    def test_a_mere_reader_does_not_take_replaced_checkpoints_for_lost_ones(self):
        reader = self.mount("sshfs", "-o", f"ro,ssh_command={self.folder}/serve,dcache_timeout=3",
                            f"none:{self.dir.parent}", self.folder / "reader")
        job = self.saver("--nodes 1", "save=1 wait_for_disk await_file=go save=2 wait_for_disk "
                         "save=3 wait_for_disk unfinished")
        job.await_text("the disk has it")
        self.dir = reader
        self.assertEqual(self.listing(), [(1, "whole")])
        self.touch("go")
        self.succeeds(job)
        self.assertEqual(self.listing(), [(3, "whole"), (2, "whole")])

    def test_a_run_ends_well_though_the_disk_of_its_checkpoints_stalls_or_dies(self):
        for self.dir, number in zip(self.machines, (signal.SIGSTOP, signal.SIGKILL)):
            job = self.saver("--nodes 1 --grace 1s", f"save=1 leave say=left await_file={number}",
                             name=number.name)
            job.await_text("rank 0: left")
            servers = self.servers()
            self.signal_all(servers, number)
            try:
                self.touch(f"{number}")
                job.await_text("its folder may not say so")
            finally:
                self.signal_all(servers, signal.SIGCONT)
            self.succeeds(job)

    def test_no_checkpoint_waits_for_a_stalled_disk_where_nodes_work_on_their_own(self):
        folders = f"cd $([ $LANDFALL_RANK = 0 ] && echo {self.folder} || echo {self.dir.parent})"
        job = self.launch(f"--nodes 2 --grace 1h --checkpoint-dir {self.machines[0]}", "sh", "-c",
                          f"{folders} && exec {SAVER} restore await_file={self.folder}/go save=1")
        job.await_text("restored nothing", 2)
        servers = self.servers()
        self.freeze(servers)
        try:
            self.touch("go")
            job.await_text("saved 1", 2)
        finally:
            self.signal_all(servers, signal.SIGCONT)
        self.succeeds(job)

    def servers(self):
        return [int(each.name) for each in Path("/proc").glob("[0-9]*")
                if status_of(each.name, "Name") == "sshfs" and self.is_own(each)]

    def is_own(self, process):
        try:
            return os.fsencode(self.folder) in (process / "cmdline").read_bytes()
        except OSError:
            return False


class Remounts(MountTest):
    def test_a_run_that_has_restarted_without_its_disk_goes_back_to_it(self):
        disk = self.dir.parent
        self.dir = self.mount("mount", "--bind", disk, self.folder / "scratch")
        job = self.saver("--nodes 2 --max-restarts 1", "restore save=1#0 wait_for_disk#0 "
                         "await_file=gone raise=9@1#0 barrier save=2 wait_for_disk "
                         "await_file=back save=3 wait_for_disk unfinished")
        job.await_text("the disk has it", 2)
        subprocess.run(["umount", "--lazy", self.dir.parent], check=True)
        self.touch("gone")
        job.await_text("the disk has it", 4)
        subprocess.run(["mount", "--bind", disk, self.dir.parent], check=True)
        self.touch("back")
        self.assertNotIn("a later job", self.succeeds(job))
        self.assert_restores(3)


if __name__ == "__main__":
    main()
