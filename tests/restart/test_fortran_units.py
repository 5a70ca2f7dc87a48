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

    def test_output_that_a_full_file_has_refused_ends_the_attempt(self):
        (self.folder / "full").touch()
        os.truncate(self.folder / "full", 1 << 30)
        for case in "long_record", "read_back", "async_read_back":
            with self.subTest(case):
                self.assertRegex(self.succeeds(self.start_case(case)),
                                 "from step 1: .*cannot flush .*full: File too large")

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

    def test_another_thread_may_close_a_newunit_and_use_its_number(self):
        self.finish(self.start_case("closing"))
        self.assertEqual((self.folder / "line").read_text(), "buffered\n")

    def test_an_asynchronous_read_holds_up_no_checkpoint_if_its_unit_only_reads(self):
        self.pipe("commands")
        self.assertRegex(self.succeeds(self.start_case("read")), "from step 2: .*SIGKILL")

    def test_an_asynchronous_read_that_may_hide_a_write_ends_the_attempt(self):
        self.pipe("commands")
        self.assertRegex(self.succeeds(self.start_case("readwrite")),
                         'from step 1: .*unit 9, .* waits for input: open it with action="read"')

    def test_an_asynchronous_pipe_keeps_its_input(self):
        self.pipe("commands").write(b"ab")
        self.assertRegex(self.succeeds(self.start_case("readwrite")), "from step 2: .*SIGKILL")


class Static(Shared):
    PROGRAM = BIN / "static_unit_forms"


class Hidden(LaunchTest):
    """A static libgfortran that exports nothing, under a driver in C."""

    def run_driver(self, name, *arguments):
        return self.launch("--max-restarts 1", BIN / f"{name}_driver", *arguments)

    def test_it_is_flushed(self):
        self.succeeds(self.run_driver("hidden"))
        self.assertEqual((self.folder / "series").read_text(), "buffered\n")

    def test_stripped_it_fails_a_checkpoint_that_would_lose_output(self):
        self.fails(self.run_driver("nameless"), "cannot flush", "static libgfortran in the program")

    def test_stripped_it_fails_none_without_output(self):
        self.succeeds(self.run_driver("nameless", "quiet"))

    def test_stripped_it_may_be_flushed_by_the_program(self):
        self.succeeds(self.run_driver("nameless", "flush"))
        self.assertEqual((self.folder / "series").read_text(), "buffered\n")


class Late(LaunchTest):
    """A libgfortran that is loaded after the library."""

    def run_host(self, *libraries):
        job = self.launch("--max-restarts 1", BIN / "late_fortran_host",
                          *(BIN / f"lib{name}.so" for name in libraries))
        self.assertNotIn("restart 1", self.succeeds(job))

    def test_a_constructor_may_wait_for_the_checkpoint(self):
        for model in "buffering_model", "model_without_gnu_hash":
            with self.subTest(model):
                (self.folder / "line").write_text("")
                self.run_host(model, "checkpoint_in_constructor")
                self.assertEqual((self.folder / "line").read_text(), "buffered")

    def test_another_thread_may_load_and_unload_it(self):
        self.run_host("buffering_model")


if __name__ == "__main__":
    main()
