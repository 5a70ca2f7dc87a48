"""Launchers that return get the run's checkpoint, or an error."""

import signal

from harness import BIN, NOTE_FOLDERS, wait_for
from machines import main_in_a_sandbox
from test_shutdowns import ShutdownsTest

SAVER = BIN / "saving_rank"


class ReturnsTest(ShutdownsTest):
    def setUp(self):
        super().setUp()
        for folder in NOTE_FOLDERS:
            for note in self.notes(self.PORT, folder):
                note.unlink()

    def boot_all(self, *line):
        for machine in range(self.NODES + self.SPARES):
            if machine not in self.launchers:
                self.boot(machine, *line)

    def kill_all(self, *machines):
        for machine in machines:
            self.signal_all(machine, signal.SIGSTOP)
        for machine in machines:
            self.kill(machine)

    def await_notes_on_disk(self, *machines):
        def notes(folder):
            return [note for machine in machines for note in self.notes(self.PORT, folder, machine)]

        def texts(folder):
            return {note.read_bytes() for note in notes(folder)}
        wait_for(lambda: texts("/dev/shm") == texts("/var/tmp"), "the notes to reach the disk")

    def crash(self, *machines):
        """All that is left of them is their local disks."""
        self.await_notes_on_disk(*machines)
        self.kill_all(*machines)
        for machine in machines:
            for note in self.notes(self.PORT, "/dev/shm", machine):
                note.unlink()

    def all_fail(self, reason):
        (self.folder / "go").touch()
        wait_for(lambda: reason in self.text or self.text.count("restored nothing") > self.NODES,
                 "an error, or a fresh start")
        self.assertEqual(self.text.count("restored nothing"), self.NODES, self.text)
        for machine in list(self.launchers):
            self.assertNotEqual(self.launchers.pop(machine).finish(), 0, self.text)


class FinishedJobs(ReturnsTest):
    def start_script(self, skip=""):
        self.boot_all("--max-restarts 2", "sh", "-c",
                      f"{skip} LANDFALL_JOB=ocean {SAVER} resize=700000 restore save=1#0 && "
                      f"{SAVER} barrier say=plotting await_error#0")
        self.await_text("plotting", self.NODES)

    def test_get_the_pieces_that_are_on_their_way(self):
        self.start_script()
        self.begin_slowly(1, 2)
        self.await_exits(1, 2)
        self.all_restore()
        self.assertNotIn("no intact copy", self.text)

    def test_that_are_skipped_need_no_pieces(self):
        self.start_script(skip="[ $LANDFALL_RESTARTS != 0 ] ||")
        self.kill_all(1, 2)
        self.assertEqual({each.finish() for each in self.launchers.values()}, {0}, self.text)

    def test_that_are_not_skipped_do_not_begin_afresh(self):
        self.start_script()
        self.kill_all(1, 2)
        self.all_fail("job failed")


class LoneSpares(ReturnsTest):
    NODES, SPARES = 3, 1

    def test_let_the_members_successors_go_on_from_the_disk(self):
        line = ("--max-restarts 2 --checkpoint-dir saved", SAVER, "restore", "save=1#0",
                "wait_for_disk#0", "say=written#0", "await_error#0", "await_file=go")
        self.boot_all(*line)
        self.await_text("written", self.NODES)
        self.kill_all(0, 1, 2)
        self.boot_all(*line)
        self.all_restore()
        self.assertIn("restart 1 of 2 from what is on disk", self.text)


class Reboots(ReturnsTest):
    NODES, SPARES = 2, 0

    def test_in_good_order_need_no_word_from_the_operator(self):
        self.start_job(words=1000)
        self.tell_to_end(1)
        self.await_exits(1)
        for folder in NOTE_FOLDERS:  # As on a machine without a disk.
            trace, vote = self.notes(self.PORT, folder, 1)
            trace.unlink()
            vote.unlink()
        self.boot_all(*self.line)
        self.all_restore()


if __name__ == "__main__":
    main_in_a_sandbox()
