"""What a checkpoint does to Fortran's units, by kind of file, access, form, action, number,
sharing and linking."""

import itertools
import os
import select
import struct
import subprocess

from harness import BIN, LaunchTest, main, wait_for


def names(kind, *choices):
    """As unit_forms.f90 makes them."""
    return [kind + "".join(digits) for digits in itertools.product(*choices)]


class Shared(LaunchTest):
    PROGRAM = BIN / "unit_forms"

    def start_case(self, case, **keywords):
        # libgfortran's own OPEN takes two of its locks in both orders.
        options = os.environ.get("TSAN_OPTIONS", "") + " detect_deadlocks=0"
        return self.launch("--max-restarts 1", self.PROGRAM, case, env={"TSAN_OPTIONS": options},
                           **keywords)

    def finish(self, job):
        self.assertRegex(self.succeeds(job), "from step 1: .*SIGKILL")
        self.assertEqual((self.folder / "history").read_text(), "buffered")

    def pipe(self, name):
        os.mkfifo(self.folder / name)
        descriptor = os.open(self.folder / name, os.O_RDWR | os.O_NONBLOCK)
        return self.enterContext(open(descriptor, "r+b", buffering=0))

    def test_files_are_flushed(self):
        self.finish(self.start_case("files"))
        self.assertEqual([name for name in names("file", "123", "12", "12", "123", "12")
                          if b"buffered" not in (self.folder / name).read_bytes()], [])

    def test_pipes_are_flushed(self):
        pipes = {name: self.pipe(name) for name in names("pipe", "12", "12", "12", "123", "12")}
        self.finish(self.start_case("pipes"))
        self.assertEqual([name for name, pipe in pipes.items()
                          if b"buffered" not in (pipe.read(100) or b"")], [])

    def test_a_terminal_is_flushed(self):
        screen, terminal = (self.enterContext(open(end, "rb", buffering=0)) for end in os.openpty())
        (self.folder / "terminal").symlink_to(os.ttyname(terminal.fileno()))
        self.finish(self.start_case("terminal"))
        wait_for(lambda: select.select([screen], [], [], 0)[0], "the output")
        self.assertEqual(screen.read(100), b"buffered")

    def test_standard_output_is_flushed_under_another_number(self):
        job = self.launch("--max-restarts 1", self.PROGRAM, "renumbered",
                          env={"GFORTRAN_STDOUT_UNIT": "7"})
        self.assertIn("buffered", self.succeeds(job))

    def test_pipes_keep_their_input(self):
        for name in names("input", "12", "23", "123"):
            self.pipe(name).write(b"ab")
        self.finish(self.start_case("input"))
        self.assertEqual((self.folder / "read").read_text(), "buffered")

    def test_a_read_under_way_holds_up_no_checkpoint(self):
        # The READ takes the first letter, and then waits for the rest of its line.
        commands = self.pipe("commands")
        commands.write(b"a")
        job = self.start_case("waiting", stdin=subprocess.PIPE)
        with job.process.stdin as go_on:
            wait_for(lambda: not select.select([commands], [], [], 0)[0], "the READ")
            go_on.write(b"1\n")
        self.finish(job)

    def test_both_standard_units_may_have_other_files(self):
        self.finish(self.start_case("redirected"))
        self.assertEqual((self.folder / "output").read_text(), "buffered\n")

    def test_a_failed_asynchronous_read_is_left_to_the_program(self):
        self.finish(self.start_case("past_end"))
        self.assertEqual((self.folder / "short").read_text(), "buffered")

    def test_a_failed_asynchronous_write_ends_the_attempt(self):
        output = self.succeeds(self.start_case("too_large"))
        self.assertRegex(output, "from step 1: .*cannot flush large")
        self.assertIn("the unit is free", output)

    def test_a_write_may_take_a_checkpoint_in_its_list(self):
        pipe = self.pipe("records_pipe")
        self.finish(self.start_case("within_writes"))
        record = struct.pack("5i", 12, 1, 7, 2, 12)
        self.assertEqual((self.folder / "records").read_bytes(), struct.pack("3i", 1, 7, 2))
        self.assertEqual(pipe.read(100), record)
        self.assertEqual((self.folder / "lines").read_text(), "buffered\ntwice\n")

    def test_a_write_that_holds_back_earlier_output_fails_its_checkpoint(self):
        self.assertRegex(self.succeeds(self.start_case("within_line")),
                         "from step 1: .*cannot flush Fortran's unit 20 from within")

    def test_a_checkpoint_does_not_tear_an_unformatted_record(self):
        for access in "sequential", "stream":
            self.assertRegex(self.succeeds(self.start_case(access)),
                             "from step 1: .*cannot flush Fortran's unit 20 from within")

    def test_another_thread_may_open_and_close_units(self):
        self.finish(self.start_case("changes"))

    def test_another_thread_may_change_the_few_units_of_a_first_checkpoint(self):
        for _ in range(40):
            self.finish(self.start_case("early_changes"))

    def test_another_thread_may_write_files(self):
        self.finish(self.start_case("results"))


class Static(Shared):
    PROGRAM = BIN / "static_unit_forms"


if __name__ == "__main__":
    main()
