"""What launchers leave on their machines for their successors, also across a reboot."""

import contextlib
import ctypes
import os
import shutil
import signal
import socket
import subprocess

from harness import BIN, LANDFALL, wait_for
from machines import ip, main_in_a_sandbox
from test_returns import SAVER, ReturnsTest

CLONE_NEWUTS = 0x04000000


class AllKilled(ReturnsTest):
    NODES, SPARES = 2, 0

    def begin_afresh(self, options=""):
        self.boot_all(f"--max-restarts 2 {options}", SAVER, "restore")
        for launcher in self.launchers.values():
            self.assertIn("restored nothing", self.succeeds(launcher))

    def test_begin_afresh_only_after_an_error(self):
        self.start_job(words=1000)
        self.kill_all(0, 1)
        self.boot_all(*self.line)
        self.all_fail("has had a checkpoint")
        self.begin_afresh()

    def test_nor_after_a_reboot(self):
        self.start_job(words=1000)
        self.crash(0, 1)
        self.boot_all(*self.line)
        self.all_fail("has had a checkpoint")

    def test_take_no_other_job_at_an_old_address_for_their_own(self):
        self.start_job(words=1000, options="--run-id run.1 --startup-timeout 6s")
        self.kill_all(0, 1)
        self.boot(1, f"--max-restarts 2 --run-id run.2 --rendezvous 10.20.30.9:{self.PORT}", SAVER)
        self.boot(0, *self.line)
        self.launchers[0].finish()
        self.kill(1)
        self.assertNotRegex(self.text, "run.[12]")

    def restart_containers(self):
        self.crash(0, 1)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
        if os.statvfs("/dev/shm").f_fsid == 0:
            self.skipTest("before Linux 5.13, a tmpfs has no id")

    def test_nor_in_restarted_containers(self):
        self.start_job(words=1000)
        self.restart_containers()
        self.boot_all(*self.line)
        wait_for(lambda: "give all a new --run-id" in self.text or
                 self.text.count("restored nothing") > self.NODES, "advice, or a fresh start")
        self.kill_all(0, 1)
        self.assertEqual(self.text.count("restored nothing"), self.NODES, self.text)

    def test_let_another_container_go_by_its_folder(self):
        self.start_job(words=1000, options="--checkpoint-dir saved")
        self.restart_containers()
        self.begin_afresh("--checkpoint-dir other")

    def test_leave_another_run_id_free(self):
        self.start_job(words=1000)
        self.kill_all(0, 1)
        self.begin_afresh("--run-id next")

    def test_do_not_begin_afresh_from_an_empty_folder(self):
        self.start_job(words=1000, options="--checkpoint-dir saved")
        self.kill_all(0, 1)
        shutil.rmtree(self.folder / "saved", ignore_errors=True)
        self.boot_all(*self.line)
        self.all_fail("job failed")
        self.assertIn("none has reached", self.text)
        self.assertNotIn("restart 1", self.text)

    def test_a_vote_that_is_removed_alone_stays_removed(self):
        self.start_job(words=1000)
        trace, vote = self.notes(self.PORT, "/dev/shm", 1)
        wait_for(lambda: vote.read_bytes() in [note.read_bytes() for note in
                                               self.notes(self.PORT, "/var/tmp", 1)], "its copy")
        self.kill(1)
        vote.unlink()
        self.boot(1, *self.line)
        self.await_text("start it again with --predecessor-is-dead")
        self.kill_all(0, 1)


class Crashes(ReturnsTest):
    NODES, SPARES, IDLE = 3, 1, 1

    def outlive(self, nodes, spares, *machines):
        self.NODES, self.SPARES = nodes, spares
        self.start_job(words=1000, options="--startup-timeout 30s")
        self.crash(*machines)
        self.boot(1, *self.line)
        self.all_restore()

    def test_of_one_of_two_need_no_word_from_the_operator(self):
        self.outlive(2, 0, 1)

    def test_nor_does_a_kill_after_a_change_of_host_name(self):
        self.NODES, self.SPARES = 2, 0
        self.assertEqual(ctypes.CDLL(None).unshare(CLONE_NEWUTS), 0)
        self.start_job(words=1000, options="--startup-timeout 30s")
        socket.sethostname("renamed")
        self.kill(1)
        self.boot(1, *self.line)
        self.all_restore()

    def test_a_copy_of_the_disk_gets_no_vote_at_its_second_start_either(self):
        def votes():
            return [note.read_bytes() for note in self.notes(self.PORT, "/dev/shm", 1)
                    if "-vote-" in note.name]
        self.NODES, self.SPARES = 2, 0
        self.assertEqual(ctypes.CDLL(None).unshare(CLONE_NEWUTS), 0)
        socket.sethostname("original")
        self.start_job(words=1000)
        self.crash(0, 1)
        socket.sethostname("copy")
        self.boot(1, "--max-restarts 2 --startup-timeout 1s", SAVER)
        self.launchers[1].finish()
        self.assertNotIn(b"original", b"".join(votes()))

    def start_on_disks_that_fail(self, *machines):
        """Their launchers can then neither write nor remove their votes."""
        if BIN.is_relative_to("/var/tmp"):
            self.skipTest("the programs are in /var/tmp")
        subprocess.run("mount -t tmpfs -o size=4m tmpfs /var/tmp".split(), check=True)
        self.addCleanup(subprocess.run, "umount --lazy /var/tmp".split(), check=True)
        self.start_job(words=1000, options="--grace 1s")

        def votes(folder):
            return [note for machine in machines for note in self.notes(self.PORT, folder, machine)
                    if "-vote-" in note.name]
        wait_for(lambda: [note.read_bytes() for note in votes("/dev/shm")] ==
                 [note.read_bytes() for note in votes("/var/tmp")], "the votes to reach the disk")
        for machine, note in zip(machines, votes("/var/tmp")):
            keeper = self.processes("landfall-keeper", machine=machine)[0]
            subprocess.run(f"nsenter -t {keeper} -m mount -o bind,ro /var/tmp /var/tmp".split(),
                           check=True)
            os.truncate(note, 0)
        with contextlib.suppress(OSError), open("/var/tmp/filler", "wb") as filler:
            filler.write(bytes(4 << 20))

    def test_of_all_disks_keep_no_rank_from_being_restarted(self):
        self.NODES, self.SPARES = 2, 0
        self.start_on_disks_that_fail(0, 1)
        self.signal_all(0, signal.SIGKILL, "saving_rank")
        self.all_restore()
        self.assertIn("it goes on without", self.text)

    def test_of_a_disk_and_of_another_machine_need_only_the_others_votes(self):
        self.NODES, self.SPARES = 3, 2
        self.start_on_disks_that_fail(1)
        self.kill(2)
        self.all_restore()
        self.assertIn("it goes on without", self.text)

    def return_to_disks_that_are_read_only(self, *machines, nodes=2):
        self.NODES, self.SPARES = nodes, 0
        self.start_job(words=1000)
        self.await_notes_on_disk(0, 1)
        self.kill_all(*machines)
        subprocess.run("mount -o bind,ro /var/tmp /var/tmp".split(), check=True)
        self.addCleanup(subprocess.run, "umount --lazy /var/tmp".split(), check=True)
        self.boot_all(*self.line)

    def test_of_a_disk_keep_no_successor_out(self):
        self.return_to_disks_that_are_read_only(1, nodes=3)
        self.all_restore()

    def test_nor_its_trace(self):
        self.return_to_disks_that_are_read_only(0, 1)
        self.all_fail("has had a checkpoint")

    def succeed_on_a_disk_that_is_read_only(self):
        self.NODES, self.SPARES = 2, 0
        self.line = ("--max-restarts 2", SAVER, "restore", "save=1", "say=ready", "await_file=go")
        self.boot_all(*self.line)
        self.await_text("ready", 2)
        self.await_notes_on_disk(1)
        keeper = self.processes("landfall-keeper", machine=1)[0]
        subprocess.run(f"nsenter -t {keeper} -m mount -o bind,ro /var/tmp /var/tmp".split(),
                       check=True)
        frozen = {note: note.read_bytes() for note in self.notes(self.PORT, "/var/tmp", 1)}
        (self.folder / "go").touch()
        for machine in (0, 1):
            self.succeeds(self.launchers.pop(machine))
        for note, text in frozen.items():  # The mount has stopped no write to an open file.
            note.write_bytes(text)

    def test_of_a_disk_leave_the_id_free_after_a_success(self):
        self.succeed_on_a_disk_that_is_read_only()
        self.boot_all(*self.line)
        for launcher in self.launchers.values():
            self.assertIn("restored nothing", self.succeeds(launcher))

    def test_known_issue_not_if_a_reboot_follows(self):
        self.succeed_on_a_disk_that_is_read_only()
        for note in self.notes(self.PORT, "/dev/shm", 1):
            note.unlink()
        self.boot_all(*self.line)
        self.await_text("give all a new --run-id")
        self.kill_all(0, 1)

    def test_nor_a_spare_that_lives(self):
        self.outlive(2, 1, 1, 2)

    def test_of_all_but_the_spare_lead_back_to_the_disk(self):
        line = ("--max-restarts 2 --checkpoint-dir saved --startup-timeout 30s", SAVER, "restore",
                "save=1#0", "wait_for_disk#0", "say=written#0", "await_error#0", "await_file=go")
        self.boot_all(*line)
        self.await_text("written", self.NODES)
        self.crash(0, 1, 2)
        self.boot_all(*line)
        self.all_restore()


class ScriptsFolders(ReturnsTest):
    LINE = ("--max-restarts 2", "env", "LANDFALL_CHECKPOINT_DIR=saved", "LANDFALL_JOB=ocean",
            SAVER, "restore")

    def lose(self, *machines):
        self.boot_all(*self.LINE, "save=1#0", "wait_for_disk#0", "say=written#0", "await_error#0")
        self.await_text("written", self.NODES)
        self.kill_all(*machines)

    def test_make_up_for_both_holders(self):
        self.lose(1, 2)
        self.all_restore()

    def test_make_up_for_all_launchers(self):
        self.lose(*range(self.NODES + self.SPARES))
        self.boot_all(*self.LINE)
        self.all_restore()

    def test_a_launcher_that_returns_without_the_option_is_kept_out(self):
        self.NODES, self.SPARES = 2, 0
        self.start_job(words=1000, options="--checkpoint-dir saved")
        self.kill(1)
        self.boot(1, "--max-restarts 2", *self.line[1:])
        self.fails(self.launchers.pop(1), "this one has none")
        self.boot(1, *self.line)
        self.all_restore()


class EarlierSuspensions(ReturnsTest):
    def test_put_off_no_deadline(self):
        later = ["unshare", "--time", "--boottime", "3600", "--fork"]
        if subprocess.run([*later, "true"]).returncode != 0:
            self.skipTest("this machine has no time namespaces")
        job = self.start(*later, LANDFALL, *"run --ranks-per-node 2 --grace 1s -- sh -c".split(),
                         "[ $LANDFALL_RANK = 0 ] || exec sleep 999; exit 3")
        self.fails(job, "exited with status 3", status=3)


class LostHosts(ReturnsTest):
    NODES, SPARES = 3, 1

    def test_keep_no_machine_from_returning_at_a_new_address(self):
        line = ("--max-restarts 2 --startup-timeout 20s", SAVER, "restore",
                "save=1#0", "say=ready", "await_error#0", "await_error#1")
        self.boot_all(*line)
        for lost, times in ((0, 3), (1, 6)):
            self.await_text("ready", times)
            self.crash(lost)
        ip(f"-n {self.name(1)} address flush dev wire")
        ip(f"-n {self.name(1)} address add 10.20.30.9/24 dev wire")
        self.boot(1, *line)
        for launcher in self.launchers.values():
            launcher.finish()
        for launcher in self.launchers.values():
            self.assertIn("restored 1 whole", self.succeeds(launcher))

    def test_are_none_on_another_loopback_address(self):
        line = f"run --nodes 2 --max-restarts 1 --rendezvous 127.0.0.2:{self.PORT} --node-rank"
        jobs = [self.start(LANDFALL, *line.split(), node, "--", "sh", "-c",
                           "[ $LANDFALL_RESTARTS = 1 ]", env={"LANDFALL_TOKEN": "open sesame"})
                for node in (0, 1)]
        for job in jobs:
            self.succeeds(job)

    def test_nor_if_the_launcher_that_it_knew_has_a_successor(self):
        self.NODES, self.SPARES = 2, 1
        line = ("--max-restarts 2", SAVER, "restore",
                "save=1#0", "say=ready", "await_error#0", "await_error#1")
        self.boot_all(*line)
        self.await_text("ready", 2)
        wait_for(lambda: any(b"10.20.30.2" in note.read_bytes()
                             for note in self.notes(self.PORT, "/dev/shm", 2)), "its trace")
        self.kill_all(2, 1)
        self.boot(1, *line)
        self.await_text("ready", 4)
        self.kill(0)
        ip(f"-n {self.name(2)} address flush dev wire")
        ip(f"-n {self.name(2)} address add 10.20.30.9/24 dev wire")
        self.boot(2, *line)
        for launcher in self.launchers.values():
            launcher.finish()
        self.assertIn("restored 1 whole", self.succeeds(self.launchers[2]))


if __name__ == "__main__":
    main_in_a_sandbox()
