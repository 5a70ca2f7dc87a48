"""Registered files have each record once and whole, and others refuse the checkpoint."""

import contextlib
import itertools
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from harness import BIN, LANDFALL, STOPPED, LaunchTest, environment_of, main, wait_for

RANK = BIN / "output_rank"
KINDS = ("ofstream", "a", "FILE_at_start", "fd", "fd_at_start", "hook")
OLD_CHECKPOINT = Path(__file__).parent / "without-lengths"
WITH_FOLDER = "--job sea --checkpoint-dir saved"


def series(last):
    return "".join(f"{step}\n" for step in range(1, last + 1))


class OutputTest(LaunchTest):
    def model(self, steps, options="--max-restarts 2"):
        return self.launch(options, RANK, *steps.split())

    def read(self, name="out"):
        return (self.folder / name).read_text()

    def gives(self, steps, expected, name="out", restarts=1):
        text = self.succeeds(self.model(steps))
        self.assertEqual(text.count("landfall: restart "), restarts, text)
        self.assertEqual(self.read(name), expected)
        self.assertEqual(list(self.folder.glob("*.cut-*")), [])

    def take_over(self, job, name, cause):
        """Expects a refusal that leaves the file alone, and takes the way on that it names."""
        before = self.read(name)
        self.fails(job, cause)
        self.assertEqual(self.read(name), before)
        subprocess.run(re.search("run `(install .*?)`", job.text)[1], shell=True, check=True,
                       cwd=self.folder)

    def is_refused(self, steps, *causes, options="--max-restarts 2", restarts=0):
        job = self.model(steps, options)
        self.fails(job, "no restart can cure", *causes)
        self.assertEqual(job.text.count("landfall: restart "), restarts, job.text)
        return job.text


class Restarts(OutputTest):
    def test_a_kill_leaves_no_hole_and_no_repeat(self):
        for kind in KINDS:
            for start in "restore {} register", "{} register restore":
                with self.subTest(kind=kind, start=start):
                    name = kind + start[-1]
                    self.succeeds(self.model(
                        start.format(f"open={kind}:{name}{{}}") + " run_to=850#0 flush@0 barrier "
                        "kill@1#0 run_to=1000", "--nodes 2 --max-restarts 1"))
                    for rank in range(2):
                        self.assertEqual(self.read(f"{name}{rank}"), series(1000))

    def test_no_line_is_glued_to_half_a_buffer(self):
        line = "x" * 10000
        self.gives(f"restore open=a:out register save#0 put={line} kill#0", line + "\n")

    def test_before_the_first_checkpoint_keep_older_data_and_one_header(self):
        for start in "restore {0} register", "{0} register restore":
            with self.subTest(start):
                (self.folder / "out").write_text("older\n")
                self.gives(start.format("open=ofstream:out") + " put=header#0 put=header#1"
                           " run_to=50 flush kill#0 run_to=150 flush kill#1",
                           "older\nheader\n" + series(150), restarts=2)

    def test_cut_back_a_file_that_was_first_opened_after_the_checkpoint(self):
        (self.folder / "february").write_text("older\n")
        self.gives("restore open=ofstream:january#0 register#0 run_to=100#0 close "
                   "open=ofstream:february register put=new flush kill#0",
                   "older\nnew\n", "february")
        self.assertEqual(self.read("january"), series(100))

    def test_cut_back_a_file_that_is_closed_at_each_checkpoint(self):
        self.gives("restore register=out open=a:out put=1#0 close save#0 "
                   "open=a:out put=2 close kill#0", "1\n2\n")

    def test_remember_a_closed_file_through_a_further_restart(self):
        self.gives("restore open=a:out#0 register#0 put=1#0 close save#0 save#1 kill#0 "
                   "open=a:out register put=2 flush kill#1", "1\n2\n", restarts=2)

    def test_only_flush_a_file_that_cannot_be_cut(self):
        self.gives("restore open=uncut:out register put=1#0 save#0 put=2 flush kill#0", "1\n2\n2\n")

    def test_follow_a_symbolic_link(self):
        (self.folder / "out").symlink_to("target")
        self.gives("restore open=hook:out register run_to=150 flush kill#0", series(150), "target")
        self.assertTrue((self.folder / "out").is_symlink())

    def test_only_flush_a_pipe(self):
        os.mkfifo(self.folder / "pipe")
        pipe = os.open(self.folder / "pipe", os.O_RDWR | os.O_NONBLOCK)
        self.addCleanup(os.close, pipe)
        self.succeeds(self.model("restore open=ofstream:pipe register put=1#0 save#0 kill#0 put=2"))
        self.assertEqual(os.read(pipe, 100), b"1\n2\n")

    def test_a_restore_within_an_attempt_goes_back_too(self):
        for kind in KINDS:
            with self.subTest(kind):
                self.succeeds(self.model(
                    f"open={kind}:{kind} register run_to=150 restore run_to=200", ""))
                self.assertEqual(self.read(kind), series(200))
        self.assertFalse((self.folder / ".landfall").exists())

    def test_a_later_run_appends(self):
        for times in 1, 2:
            self.gives("restore open=a:out register run_to=50 flush kill#0", series(50) * times)

    def test_keep_what_a_restart_has_written_before_it_registers_the_file(self):
        for flush in "", "flush":
            with self.subTest(flush):
                self.gives(f"restore open=ofstream:out{flush} register#0 run_to=150 {flush} kill#0 "
                           "register run_to=200", series(200), f"out{flush}")

    def test_cut_back_standard_output_that_the_program_has_sent_to_a_file(self):
        self.gives("restore open=stdout:out register run_to=150 flush kill#0", series(150))

    def test_a_stream_may_keep_and_restore_its_format(self):
        self.gives("restore open=ofstream:out register keep_format run_to=150 kill#0", series(150))


class Renames(OutputTest):
    def months(self):
        names = sorted([*self.folder.glob("m*"), *self.folder.glob(".a/m*")])
        names += sorted(self.folder.glob("out.*"), key=lambda path: -int(path.suffix[1:]))
        return "".join(path.read_text() for path in [*names, *self.folder.glob("out")])

    def assert_whole(self, style, days, older=""):
        dropped = older + series((99 // days - 2) * days) if style == "shifted" else ""
        self.assertEqual(dropped + self.months(), older + series(100))

    def check(self, style):
        top = self.folder
        # Several files between two checkpoints, a longer or a shorter new one, and none yet.
        for days, kills in (3, (8, 19, 18)), (8, (19, 16, 40)), (25, (27, 50, 57)), (10, (27, 30)):
            with self.subTest(days=days):
                self.folder = top / str(days)
                (self.folder / ".a").mkdir(parents=True)
                deaths = " ".join(f"die_at={step}#{at}" for at, step in enumerate(kills))
                text = self.succeeds(
                    self.model(f"restore {deaths} months={style}:{days}", "--max-restarts 3"))
                self.assertIn(f"restart {len(kills)} of", text)
                self.assertEqual(list(self.folder.glob("*.cut-*")), [])
                self.assert_whole(style, days)

    def test_a_file_that_is_rotated(self):
        self.check("rotated")

    def test_to_the_first_free_name(self):
        self.check("first_free")

    def test_to_the_time(self):
        self.check("timed")

    def test_to_a_hidden_folder(self):
        self.check("moved")

    def test_files_that_are_shifted(self):
        self.check("shifted")

    def test_before_the_restart_has_registered_it(self):
        self.check("brief")

    def test_while_only_its_path_is_registered(self):
        self.check("by_path")

    def test_and_registered_under_its_new_name(self):
        self.check("both_names")

    def test_a_part_that_is_renamed_when_whole(self):
        self.check("part")

    def test_a_run_that_left_no_checkpoint(self):
        for style in "first_free", "timed", "shifted":
            with self.subTest(style):
                self.folder = self.folder / style
                self.folder.mkdir()
                (self.folder / "out").write_text("older\n")
                self.fails(self.model(f"restore die_at=8 months={style}:3", WITH_FOLDER))
                self.succeeds(self.model(f"restore months={style}:3", WITH_FOLDER))
                aside = list(self.folder.glob("out.cut-*"))
                self.assertEqual(sorted(path.read_text() for path in aside),
                                 ["1\n2\n3\n", "4\n5\n6\n", "7\n8\n"])
                for path in aside:
                    path.unlink()
                self.assert_whole(style, 3, "older\n")

    def test_a_run_that_is_begun_again_leaves_the_last_ones_names(self):
        steps = "restore open=a:out register put=1 close rename_output=out:{}"
        self.succeeds(self.model(steps.format("first") + " save wait_for_disk" * 3, WITH_FOLDER))
        shutil.rmtree(self.folder / "saved")
        self.succeeds(self.model(steps.format("second"), WITH_FOLDER))
        self.assertEqual([self.read("first"), self.read("second")], ["1\n"] * 2)

    def test_a_copy_of_the_run_undoes_its_own(self):
        self.fails(self.model("restore die_at=28 months=shifted:3", WITH_FOLDER))
        before, first, copy = self.months(), self.folder, self.folder / "copy"
        shutil.copytree(first, copy, ignore=shutil.ignore_patterns("copy"))
        shutil.copytree(first / "saved", first / "branch")
        self.fails(self.model("restore", "--job sea --checkpoint-dir branch"), "another folder")
        self.folder = copy
        self.succeeds(self.model("restore months=shifted:3", WITH_FOLDER))
        for path in copy.glob("out.cut-*"):
            self.assertIn("\n" + path.read_text(), "\n" + series(28).removeprefix(series(20)))
            path.unlink()
        self.assert_whole("shifted", 3)
        self.folder = first
        self.assertEqual(self.months(), before)

    def test_a_file_that_cannot_be_cut_is_back_before_it_is_opened(self):
        self.gives("restore open=uncut:out register put=1#0 save#0 close#0 "
                   "rename_output=out:done#0 kill#0 put=2", "1\n2\n")

    def test_one_that_was_opened_too_early_takes_another_restart(self):
        self.gives("open=uncut:out register restore put=1#0 save#0 close#0 "
                   "rename_output=out:done#0 kill#0 put=2", "1\n2\n", restarts=2)

    def test_a_closed_one_is_not_cut_as_it_is_renamed(self):
        self.gives("restore open=uncut:out#0 register#0 put=1#0 close save#0 kill#0 "
                   "rename_output=out:done", "1\n", "done")

    def test_a_file_that_is_opened_before_the_restore(self):
        for start in "register restore", "restore register":
            with self.subTest(start):
                self.gives(f"open=a:out {start} run_to=150 close rename_output=out:old open=a:out "
                           "register put=new flush kill#0", series(150), "old")
                self.assertEqual(self.read(), "new\n")
                (self.folder / "out").unlink()

    def test_a_late_rename(self):
        self.gives("restore open=a:out#0 register#0 put=1#0 close#0 save#0 save#0 save#0 "
                   "rename_output=out:old open=a:old register put=2 flush kill#0", "1\n2\n", "old")

    def test_a_folder(self):
        self.gives("restore mkdir=now open=a:now/out register run_to=150 close "
                   "rename_output=now:old mkdir=now open=a:now/out register put=new flush kill#0 "
                   "open=a:old/out register put=151 close save", series(151), "old/out")
        self.assertEqual(self.read("now/out"), "new\n")

    def test_a_removal(self):
        for what in "now/out", "now":
            with self.subTest(what):
                self.gives(f"restore mkdir=now open=a:now/out register run_to=150 close "
                           f"remove_output={what}#0 kill#0", series(150), "now/out")
                shutil.rmtree(self.folder / "now")

    def test_what_is_removed_takes_room_only_while_a_checkpoint_needs_it(self):
        for options in "--max-restarts 1", WITH_FOLDER, "":
            with self.subTest(options):
                self.succeeds(self.model("restore open=a:out register put=1 close save "
                                         "remove_output=out remove_output=out" +
                                         " save wait_for_disk" * 3, options))
                self.assertEqual([*self.folder.glob("out"), *self.folder.glob("*/.removed*")], [])

    def test_the_older_checkpoint_on_disk_still_has_it(self):
        self.fails(self.model("restore open=a:out register put=1 save wait_for_disk close "
                              "remove_output=out save wait_for_disk kill", WITH_FOLDER))
        shutil.rmtree(max(self.folder.glob("saved/sea/checkpoint-*")))
        self.succeeds(self.model("restore open=a:out register put=2", WITH_FOLDER))
        self.assertEqual(self.read(), "1\n2\n")

    def test_the_next_shift_may_rename_the_last_ones_file(self):
        for steps in ("open=a:out register put=1 save put=again unfinished",
                      "rename_output=out:old open=a:out register put=2 save"):
            self.succeeds(self.model("restore " + steps, WITH_FOLDER))
        self.assertEqual((self.read("old"), self.read()), ("1\n", "2\n"))

    def test_anybody_may_take_a_finished_file(self):
        (self.folder / "month").mkdir()
        self.succeeds(self.model("restore open=a:month/out register put=1 close save "
                                 "remove=month save"))

    def test_a_file_that_was_made_read_only_since_is_written_again(self):
        self.gives("restore open=a:out register run_to=150 close protect=out#0 kill#0", series(150))
        self.assertTrue((self.folder / "out").stat().st_mode & 0o200)

    def test_a_restore_within_an_attempt_leaves_it_to_a_restart(self):
        self.gives("restore open=a:out register run_to=150 close rename_output=out:old restore#0",
                   series(150), "old")
        self.assertIn("only a restart can undo", self.started[-1].text)


class CutRenames(OutputTest):
    def test_a_kill_at_any_point_of_a_shift_or_its_undoing(self):
        top = self.folder
        for point in itertools.count(1):
            self.folder = top / str(point)
            self.folder.mkdir()
            for number in 1, 2:
                (self.folder / f"out.{number}").write_text(f"older {number}\n")
            text = self.succeeds(self.model(
                f"die_in_sync={point}#2 restore die_in_sync=0 open=a:out register run_to=150 close "
                f"die_in_sync={point}#0 shift=2 die_in_sync=0 open=a:out register put=new flush "
                "kill#1", "--max-restarts 3"))
            if "restart 1 of" not in text:
                break
            self.assertEqual({path.name: path.read_text() for path in self.folder.glob("out*")},
                             {"out": "new\n", "out.1": series(150), "out.2": "older 1\n"}, text)
        self.assertGreater(point, 30)


class OwnRenames(OutputTest):
    """What a program does by itself is refused, and the files stay as it has left them."""

    ADVICE = "`job.rename_output(from, to);`"

    def test_by_whatever_comes_next(self):
        for after in "save", "", "open=a:out register":
            for before in "put=1", "put=1 save":
                with self.subTest(before=before, after=after):
                    self.is_refused(f"restore open=a:out register {before} close move=out:old "
                                    + after, "/out renamed, removed or emptied", self.ADVICE)
                    self.assertEqual(self.read("old"), "1\n")

    def test_by_the_restart_if_a_kill_comes_first(self):
        self.is_refused("restore open=a:out register run_to=150 close move=out:old kill",
                        "put it back", self.ADVICE, restarts=1)
        self.assertEqual(self.read("old"), series(150))

    def test_also_while_it_is_open(self):
        for kind in "a", "uncut":
            with self.subTest(kind):
                self.is_refused(f"restore open={kind}:{kind} register put=1 save rename=old kill",
                                "put it back", self.ADVICE, restarts=1)
                self.assertEqual(self.read("old"), "1\n")

    def test_a_job_that_cannot_restart_fails_at_a_restore_after_a_rename(self):
        for rename, cause in (("close rename_output=out:old", "only a restart can undo"),
                              ("rename=old", "put it back")):
            with self.subTest(rename):
                self.fails(self.model(f"open=a:out register run_to=150 {rename} open=a:out "
                                      "register put=new restore", ""), cause)
                self.assertEqual(self.read("old"), series(150))
                (self.folder / "out").unlink()

    def test_no_other_file_passes_for_one_that_is_gone(self):
        for name, replace in ("a", "remove=a open=a:a"), ("w", "open=w:w"):
            with self.subTest(replace):
                self.is_refused(f"restore open=a:{name} register run_to=100 close {replace} "
                                f"register put={'x' * 500} flush kill", self.ADVICE)
        self.is_refused(f"restore open=a:b register run_to=100 close remove=b open=a:b "
                        f"put={'x' * 500} flush kill", "others at the checkpoint", restarts=1)

    def test_also_long_after_the_file_was_closed(self):
        self.is_refused("restore open=a:out register put=1 close save save move=out:old save "
                        "open=a:out register", self.ADVICE)

    def test_also_if_only_its_path_is_registered(self):
        self.is_refused("restore register=out open=a:out put=1 close save save move=out:old "
                        "open=a:out put=2 close save", self.ADVICE)

    def test_also_a_shift_of_older_files(self):
        month = "open=a:out register put=1 close rename_output=out:out.1 save"
        self.is_refused(f"restore {month} move=out.1:out.2 {month}", "/out.1 renamed", self.ADVICE)

    def test_a_restart_waits_for_what_was_taken_too_early(self):
        steps = "restore open=a:out register run_to=150 wait_for_disk close rename_output=out:old"
        self.fails(self.model(steps + " open=a:out register put=new flush kill", WITH_FOLDER))
        (self.folder / "old").rename(self.folder / "tape")
        for _ in range(2):
            self.fails(self.model(steps, WITH_FOLDER), "/old is missing. Put it back")
        (self.folder / "tape").rename(self.folder / "old")
        self.succeeds(self.model(steps, WITH_FOLDER))
        self.assertEqual(self.read("old"), series(150))

    def test_a_bad_call_changes_nothing(self):
        (self.folder / "folder").mkdir()
        (self.folder / "link").symlink_to("out")
        (self.folder / "latest").symlink_to("folder")
        for steps, cause in (
                ("restore remove_output=link", "is a symbolic link"),
                ("restore remove_output=latest/", "is a symbolic link"),
                ("restore rename_output=link:old", "is a symbolic link"),
                ("restore rename_output=out:link", "is a symbolic link"),
                ("rename_output=out:old", "must come after the restore"),
                ("restore rename_output=none:old", "cannot find"),
                ("restore rename_output=out:none/old", "cannot find"),
                ("restore rename_output=out:folder", "is in the way"),
                ("restore rename_output=folder:folder/old", "is within"),
                ("restore rename_output=out:.landfall", "Landfall's own"),
                ("restore remove_output=.", "holds the working folder"),
                ("restore open=a:out@0 register@0 remove_output=out@0", "Close it first"),
                ("restore open=a:out@0 register@0 rename_output=out:old@0", "Close it first"),
                ("restore open=a:out@0 register@0 close barrier remove_output=out@1",
                 "belongs to rank 0")):
            with self.subTest(steps):
                (self.folder / "out").write_text("older\n")
                self.fails(self.model(steps + " barrier", f"--nodes 2 {WITH_FOLDER}"), cause)
                self.assertEqual(self.read(), "older\n")


class Losses(OutputTest):
    def test_an_earlier_failed_write_ends_the_attempt_before_the_checkpoint(self):
        for kind in "ofstream", "a":
            with self.subTest(kind):
                self.gives(f"restore open={kind}:{kind} register run_to=100 fill_disk#0 "
                           "run_to=150 flush free_disk run_to=200", series(200), kind)
                self.assertRegex(self.started[-1].text, f"from step 100: .*cannot flush .*/{kind}")

    def test_so_does_one_that_fails_in_the_checkpoints_own_flush(self):
        for kind in "ofstream", "a":
            with self.subTest(kind):
                self.gives(f"restore open={kind}:{kind} register run_to=100 fill_disk#0 run_to=200",
                           series(200), kind)
                self.assertRegex(self.started[-1].text, f"from step 100: .*cannot flush .*/{kind}")

    def test_so_does_a_long_one_that_leaves_nothing_in_the_buffer(self):
        line = "x" * (1 << 16)
        self.gives(f"restore open=ofstream:out register save#0 fill_disk#0 put={line} free_disk "
                   "save", line + "\n")
        self.assertIn("out: an earlier write has failed", self.started[-1].text)

    def test_one_that_the_program_has_dealt_with_ends_nothing(self):
        self.gives(f"restore open=ofstream:out register fill_disk put={'x' * (1 << 16)} free_disk "
                   "clear put=1 save", "1\n", restarts=0)

    def test_a_write_that_failed_before_the_file_was_registered_counts(self):
        job = self.model("restore open=ofstream:out fill_disk put=1 flush free_disk register save")
        self.fails(job, "cannot flush", "an earlier write has failed")

    def test_one_that_failed_after_the_last_checkpoint_fails_the_job(self):
        job = self.model("open=a:out register save fill_disk put=1 flush free_disk", WITH_FOLDER)
        self.assertNotEqual(job.finish(), 0)
        self.assertRegex(job.text, "cannot flush .*/out: an earlier write has failed")

    def test_so_does_one_that_a_destructor_hides_on_a_full_disk(self):
        job = self.start("unshare", "--map-root-user", "--mount", "sh", "-c",
                         "mkdir disk; mount -t tmpfs -o size=16k none disk || exit 77; "
                         f"exec {LANDFALL} run {WITH_FOLDER} -- {RANK} restore "
                         "open=ofstream:disk/out register put=" + "x" * 20000 + " close save")
        if job.finish() == 77:
            self.cannot_run("no mount namespace")
        self.fails(job, "disk/out full")

    def test_a_file_that_a_restart_has_erased_fails_the_run(self):
        self.is_refused("restore open=w:out register run_to=150 kill", "finds 0 bytes in",
                        f"out, which had {len(series(100))}", restarts=1)

    def test_a_spare_that_lacks_the_file_fails_the_run(self):
        job = self.launch("--max-restarts 2", "sh", "-c", "mkdir $LANDFALL_RESTARTS; "
                          "cd $LANDFALL_RESTARTS; exec env LANDFALL_JOB=sea "
                          f"{RANK} restore open=a:out register run_to=150 kill")
        self.fails(job, "finds 0 bytes in", "1/out")


class Refusals(OutputTest):
    def test_name_the_file_and_the_line_on_all_ranks(self):
        text = self.is_refused("open=ofstream:out@1 save", "rank 1 has", "/out open for writing",
                               "`job.register_output(stream);`", '`job.waive_output("out");`',
                               options="--nodes 2 --max-restarts 2")
        self.assertEqual(text.count("\nerror: checkpoint: rank 1 has"), 2, text)

    def test_speak_c_to_c(self):
        job = self.launch("--max-restarts 1", BIN / "series_rank", "forget")
        self.fails(job, "`lf_register_output(job, stream);`", '`lf_waive_output(job, "series");`')

    def test_hold_with_only_a_folder(self):
        job = self.model("open=fd:out save", WITH_FOLDER)
        self.assertNotEqual(job.finish(), 0)
        self.assertIn("/out open for writing", job.text)

    def test_hold_for_what_a_registration_does_not_cover(self):
        for steps in ("open=ofstream:out register close open=ofstream:out",
                      "open=ofstream:out register=out", "open=a:old register rename=out"):
            with self.subTest(steps):
                self.is_refused(steps + " save", "/out open for writing")

    def test_hold_for_a_file_of_two_ranks(self):
        for kind in "a", "uncut":
            self.is_refused(f"restore open={kind}:{kind} register barrier save",
                            f"/{kind}, and so has rank", options="--nodes 2 --max-restarts 2")

    def test_hold_for_a_file_that_is_registered_after_a_write(self):
        for name, steps in (("a", "register"), ("b", "flush register"), ("c", "close register=c")):
            with self.subTest(steps):
                self.is_refused(f"restore open=ofstream:{name} put=1 {steps}",
                                f"/{name} after writing to it")

    def test_hold_for_a_header_that_is_written_before_the_restore(self):
        for name, steps in (("a", "put=1 flush register"), ("b", "put=1 register"),
                            ("c", "register put=1 flush")):
            with self.subTest(steps):
                self.is_refused(f"open=ofstream:{name} {steps} restore", "before its restore")

    def test_hold_for_the_newcomer_at_a_running_jobs_file(self):
        steps = "restore open=a:out register run_to=150 touch=running await=refused run_to=200"
        running = self.model(steps)
        wait_for((self.folder / "running").exists, "the first job")
        self.is_refused("restore open=a:out register put=other", "which is still running")
        (self.folder / "refused").touch()
        self.succeeds(running)
        self.assertEqual(self.read(), series(200))

    def test_spare_a_job_that_cannot_return(self):
        self.succeeds(self.model("open=a:out save", ""))

    def test_spare_what_is_waived_closed_or_uncut(self):
        (self.folder / "logs").mkdir()
        for steps in ("waive=out open=a:out", "open=a:logs/out waive=logs/",
                      "open=uncut:out{} register", "open=ofstream:out{} register close",
                      "open=hook:out{} register close", "open=a:forcing-256253-2992{}.lock"):
            with self.subTest(steps):
                self.succeeds(self.model(f"restore {steps} save save",
                                         "--nodes 2 --max-restarts 1"))

    def test_spare_what_is_not_the_programs(self):
        self.succeeds(self.launch(f"{WITH_FOLDER} --ranks-per-node 2 --timeline steps.json", "sh",
                                  "-c", f"exec 9> lock; exec {RANK} no_output save"))


class Folders(OutputTest):
    MODEL = "restore open=ofstream:out register"

    def stop_at(self, step):
        self.fails(self.model(f"{self.MODEL} run_to={step} flush wait_for_disk kill", WITH_FOLDER))

    def resume(self):
        text = self.succeeds(self.model(f"{self.MODEL} run_to=200", WITH_FOLDER))
        self.assertEqual(self.read(), series(200))
        return text

    def test_a_resumed_run_cuts_back(self):
        self.stop_at(150)
        self.resume()
        self.assertEqual([series(100) + path.read_text() for path in self.folder.glob("*.cut-*")],
                         [series(150)])

    def test_so_it_does_in_a_copy_of_its_working_folder(self):
        self.stop_at(150)
        copy = self.folder / "copy"
        shutil.copytree(self.folder, copy, ignore=shutil.ignore_patterns("copy"))
        first, self.folder = self.folder, copy
        self.resume()
        self.assertEqual((first / "out").read_text(), series(150))

    def test_one_that_had_no_checkpoint_begins_its_file_afresh_and_loses_nothing(self):
        self.stop_at(50)
        self.assertIn("are moved to", self.resume())
        self.assertEqual(self.read("out.cut-1"), series(50))

    def test_a_checkpoint_without_lengths_cuts_nothing(self):
        self.stop_at(50)  # It leaves a note, by which the file would be cut to nothing.
        shutil.rmtree(self.folder / "saved")
        shutil.copytree(OLD_CHECKPOINT, self.folder / "saved")
        self.succeeds(self.model("restore open=a:out register put=51", WITH_FOLDER))
        self.assertEqual(self.read(), series(51))

    def test_a_second_resume_from_such_a_one_cuts_back(self):
        shutil.copytree(OLD_CHECKPOINT, self.folder / "saved")
        (self.folder / "out").write_text("older\n")
        self.take_over(self.model("restore open=a:out register", WITH_FOLDER), "out",
                       "may have written after its checkpoint")
        self.fails(self.model("restore open=a:out register put=new flush kill", WITH_FOLDER))
        self.succeeds(self.model("restore open=a:out register put=new", WITH_FOLDER))
        self.assertEqual(self.read(), "older\nnew\n")

    def test_a_copy_of_the_checkpoint_leaves_the_first_runs_files_alone(self):
        self.stop_at(150)
        shutil.copytree(self.folder / "saved", self.folder / "branch")
        branch = "--job sea --checkpoint-dir branch"
        self.succeeds(self.model("restore open=a:other register save", branch))
        (self.folder / "out").rename(self.folder / "kept")
        shutil.rmtree(self.folder / "branch")
        shutil.copytree(self.folder / "saved", self.folder / "branch")
        self.fails(self.model(self.MODEL, branch), "finds 0 bytes")
        self.assertEqual(self.read("kept"), series(150))

    def test_a_shift_leaves_the_last_ones_own_file_alone(self):
        self.succeeds(self.model(f"{self.MODEL} run_to=100 put=end unfinished", WITH_FOLDER))
        (self.folder / "out").rename(self.folder / "kept")
        self.succeeds(self.model("restore open=a:next register run_to=200", WITH_FOLDER))
        self.assertEqual(self.read("kept"), series(100) + "end\n")

    def test_without_its_notes_it_refuses_what_it_may_have_written(self):
        later = "open=a:later register put=new flush"
        self.fails(self.model(f"{self.MODEL} run_to=100 wait_for_disk {later} kill", WITH_FOLDER))
        shutil.rmtree(self.folder / ".landfall")
        self.fails(self.model(f"{self.MODEL} kill", WITH_FOLDER))
        self.fails(self.model(f"{self.MODEL} {later}", WITH_FOLDER), "later with bytes")
        self.assertEqual(self.read("later"), "new\n")
        (self.folder / "later").unlink()
        self.succeeds(self.model(f"{self.MODEL} {later}", WITH_FOLDER))
        self.assertEqual(self.read("later"), "new\n")

    def test_so_a_copy_asks_if_its_checkpoint_has_no_files(self):
        later = "open=a:later register put=new flush"
        self.fails(self.model(f"restore save wait_for_disk {later} kill", WITH_FOLDER))
        copy = self.folder / "copy"
        shutil.copytree(self.folder, copy, ignore=shutil.ignore_patterns("copy", ".landfall"))
        self.folder = copy
        self.fails(self.model(f"restore save wait_for_disk {later}", WITH_FOLDER), "with bytes")
        self.take_over(self.model(f"restore {later}", WITH_FOLDER), "later", "with bytes")
        self.succeeds(self.model(f"restore {later}", WITH_FOLDER))
        self.assertEqual(self.read("later"), "new\n" * 2)

    def test_a_long_name_is_shortened_to_set_bytes_aside(self):
        steps = f"restore open=a:{'n' * 255} register put=1 flush"
        self.fails(self.model(steps + " kill", WITH_FOLDER))
        self.succeeds(self.model(steps, WITH_FOLDER))
        self.assertEqual([self.read("n" * 255), self.read("n" * 240 + ".cut-1")], ["1\n"] * 2)

    def test_another_run_does_not_hide_where_one_without_a_checkpoint_began(self):
        self.stop_at(50)
        self.succeeds(self.model("restore open=a:out register put=other"))
        self.take_over(self.model(self.MODEL, WITH_FOLDER), "out", "written by another run")
        self.resume()
        self.assertEqual(self.read("out.cut-1"), series(50) + "other\n")

    def test_a_superseded_run_leaves_its_successors_new_file_alone(self):
        later = "open=a:later register put=new"
        old = self.model(f"restore save wait_for_disk touch=paused await=wake {later} put=stale",
                         WITH_FOLDER)
        wait_for((self.folder / "paused").exists, "the first run")
        # The new run does not see the first, as if its locks did not reach another machine.
        (self.folder / "saved").rename(self.folder / "locked")
        self.succeeds(self.model(f"restore {later} put=whole", WITH_FOLDER))
        (self.folder / "wake").touch()
        self.fails(old, "has been replaced")
        self.assertEqual(self.read("later"), "new\nwhole\n")

    def test_what_another_run_has_appended_is_set_aside(self):
        self.stop_at(100)
        self.succeeds(self.model("restore open=a:out register put=other"))
        self.take_over(self.model(self.MODEL, WITH_FOLDER), "out", "written by another run")
        self.resume()
        self.assertEqual(self.read("out.cut-1"), "other\n")


class Strangers(OutputTest):
    """A run undoes only its own work."""

    MODEL = "restore open=a:out register"
    SHIFT = MODEL + " run_to={} unfinished"

    def test_a_new_run_leaves_a_finished_ones_renames_and_removals(self):
        for name in "one", "two":
            (self.folder / "input").write_text(name)
            self.succeeds(self.model(f"restore move=input:read.{name} open=w:out register "
                                     f"put={name} save close rename_output=out:{name} touch=input "
                                     "remove_output=input", WITH_FOLDER))
            shutil.rmtree(self.folder / "saved")
        self.assertEqual([self.read(name) for name in ("one", "two", "read.two")],
                         ["one\n", "two\n", "two"])

    def test_a_branch_does_not_cut_what_its_parent_has_added_since(self):
        self.succeeds(self.model(self.SHIFT.format(100), WITH_FOLDER))
        shutil.copytree(self.folder / "saved", self.folder / "branch")
        self.succeeds(self.model(self.SHIFT.format(200), WITH_FOLDER))
        self.fails(self.model(self.MODEL, "--job sea --checkpoint-dir branch"), "another run")
        self.succeeds(self.model(self.SHIFT.format(300), WITH_FOLDER))
        self.assertEqual(self.read(), series(300))

    def test_a_job_that_cannot_restart_leaves_its_stamp(self):
        self.succeeds(self.model(self.SHIFT.format(100), WITH_FOLDER))
        self.succeeds(self.model("open=a:out register put=other", ""))
        self.take_over(self.model(self.MODEL, WITH_FOLDER), "out", "another run")
        self.succeeds(self.model(self.SHIFT.format(200), WITH_FOLDER))
        self.assertEqual([self.read(), self.read("out.cut-1")], [series(200), "other\n"])

    def test_other_bytes_in_the_same_inode_are_refused(self):
        self.succeeds(self.model(self.SHIFT.format(2000), WITH_FOLDER))
        for text in "0" + series(2000)[1:], series(1999) + "other\n":
            (self.folder / "out").write_text(text)
            self.fails(self.model(self.MODEL, WITH_FOLDER), "others at the checkpoint")
            self.assertEqual(self.read(), text)

    def test_so_is_an_uncut_file_that_another_run_has_had(self):
        steps = "restore open=uncut:out register put=1 save unfinished"
        self.succeeds(self.model(steps, WITH_FOLDER))
        self.succeeds(self.model(steps, "--job lake --checkpoint-dir other"))
        # A program that leaves after the error has not taken the file over either.
        self.fails(self.model("restore open=uncut:out or_leave=register", WITH_FOLDER),
                   "another run")
        self.fails(self.model(steps, WITH_FOLDER), "another run")

    def test_an_earlier_job_does_not_cut_what_the_next_one_has_appended(self):
        self.succeeds(self.model(f"{self.MODEL} put=1 save unfinished", WITH_FOLDER))
        main_job = f"{self.MODEL} put=2 save unfinished", "--job main --checkpoint-dir other"
        self.succeeds(self.model(*main_job))
        self.fails(self.model(self.MODEL, WITH_FOLDER), "another run")
        self.succeeds(self.model(*main_job))
        self.assertEqual(self.read(), "1\n2\n2\n")

    def test_a_run_knows_itself_by_any_path_to_its_folder(self):
        top = self.folder
        for name, fatal, folder in ("a", 8, "./saved"), ("b", 8, "moved"), ("c", 28, "moved"):
            with self.subTest(fatal=fatal, folder=folder):
                self.folder = top / name
                self.folder.mkdir()
                self.fails(self.model(f"restore die_at={fatal} months=first_free:3", WITH_FOLDER))
                (self.folder / "saved").rename(self.folder / folder)
                self.succeeds(self.model("restore months=first_free:3",
                                         f"--job sea --checkpoint-dir {folder}"))
                self.assertEqual("".join(map(Path.read_text, sorted(self.folder.glob("m0*")))),
                                 series(100))

    def test_its_file_under_another_path_is_not_taken_for_a_new_one(self):
        self.succeeds(self.model("restore mkdir=old open=a:old/out register run_to=100 unfinished",
                                 WITH_FOLDER))
        (self.folder / "old").rename(self.folder / "new")
        self.take_over(self.model("restore open=a:new/out register", WITH_FOLDER), "new/out",
                       "may have written")
        self.succeeds(self.model("restore open=a:new/out register run_to=200", WITH_FOLDER))
        self.assertEqual(self.read("new/out"), series(200))

    def test_a_refused_submission_leaves_the_running_job_alone(self):
        steps = "open=a:out register restore run_to=150 touch=running await=refused run_to=200"
        running = self.model(steps, WITH_FOLDER)
        wait_for((self.folder / "running").exists, "the first job")
        second = self.model("open=a:out register or_leave=restore", WITH_FOLDER)
        self.fails(second)
        self.assertIn("in use", second.text)
        (self.folder / "refused").touch()
        self.succeeds(running)
        self.assertEqual(self.read(), series(200))

    def test_a_job_with_many_folders_still_shows_that_it_runs(self):
        days = " ".join(f"mkdir={day} open=a:{day}/out register" for day in range(40))
        running = self.model(f"{self.MODEL} keep_open {days} touch=running await=refused save")
        wait_for((self.folder / "running").exists, "the first job")
        self.is_refused(self.MODEL, "which is still running")
        (self.folder / "refused").touch()
        self.succeeds(running)


class Undoing(OutputTest):
    """A restore leaves nothing of the lost attempt, before any file is registered again."""

    def test_in_a_file_that_was_finished_long_before(self):
        self.gives("restore open=a:out#0 register#0 put=1#0 close save#0 save#0 copy=out:seen#1 "
                   "open=a:out register put=2 flush kill#0", "1\n", "seen")

    def test_but_keeps_what_is_confirmed_of_it_later(self):
        self.gives("restore open=a:out#0 register#0 put=1#0 close save#0 save#0 kill#0 "
                   "open=a:out#1 put=2#1 close save#1 kill#1", "1\n2\n", restarts=2)

    def test_after_an_orderly_stop(self):
        self.succeeds(self.model("restore open=a:out register run_to=150 unfinished", WITH_FOLDER))
        self.succeeds(self.model("restore open=a:next register run_to=200", WITH_FOLDER))
        self.assertEqual(self.read() + self.read("next"), series(200))

    def test_files_that_were_begun_since_go_unless_they_were_prepared(self):
        (self.folder / "prepared").touch()
        self.gives("restore save#0 open=a:first#0 register#0 put=lost#0 register=late#0 "
                   "open=a:late#0 put=lost#0 open=a:prepared#0 register#0 put=lost#0 close kill#0",
                   "", "prepared")
        self.assertEqual([*self.folder.glob("first"), *self.folder.glob("late")], [])

    def test_but_not_one_that_the_program_has_made_before_its_checkpoint(self):
        self.gives("restore touch=out#0 age#0 save#0 open=a:out#0 register#0 put=lost#0 close "
                   "kill#0", "")

    def test_so_does_one_whose_path_was_registered_before_the_checkpoint(self):
        self.succeeds(
            self.model("register=out restore save#0 open=a:out#0 put=1#0 close kill#0 save"))
        self.assertFalse((self.folder / "out").exists())

    def test_so_does_an_uncut_one_that_was_empty(self):
        self.succeeds(self.model("restore open=uncut:out#0 register#0 put=lost#0 close kill#0"))
        self.assertFalse((self.folder / "out").exists())

    def test_a_refusal_fails_the_restore_of_all_ranks(self):
        (self.folder / "input").touch()
        job = self.model("restore save rename_output=input:old@0 restore touch=returned",
                         "--nodes 2")
        self.fails(job, "only a restart can undo")
        self.assertFalse((self.folder / "returned").exists())

    def test_within_an_attempt_before_its_first_checkpoint(self):
        for name, options in ("plain", ""), ("restarts", "--max-restarts 1"):
            self.succeeds(self.model(f"restore open=a:{name} register run_to=50 restore run_to=60",
                                     options))
            self.assertEqual(self.read(name), series(60))

    def test_on_all_ranks_before_any_returns(self):
        turn = "open=a:part@0 register@0 put={}@0 close rename_output=part:out@0"
        lost = " ".join(step + "#0" for step in turn.format("lost").split() * 20)
        first = " ".join(step + "#0" for step in turn.format("saved").split())
        self.succeeds(self.model(f"restore copy=out:seen@1#1 {first} save#0 {lost} barrier kill#0",
                                 "--nodes 2 --max-restarts 1"))
        self.assertEqual(self.read("seen"), "saved\n")

    def test_a_file_that_all_ranks_have_removed_is_back(self):
        (self.folder / "out").write_text("input\n")
        turns = " ".join(f"remove_output=out@{rank}#0 barrier" for rank in (3, 2, 1, 0))
        self.succeeds(self.model(f"restore save#0 {turns} kill#0",
                                 "--ranks-per-node 4 --max-restarts 1"))
        self.assertEqual(self.read(), "input\n")
        self.assertEqual(len(list(self.folder.glob(".landfall/.moves/*-*"))), 1)

    def test_also_if_another_rank_has_begun_one_under_its_name(self):
        (self.folder / "out").write_text("input\n")
        others = " ".join(f"open=a:other{number}@0#0 register@0#0" for number in range(20))
        self.succeeds(self.model("restore save#0 remove_output=out@1#0 barrier open=a:out@0#0 "
                                 f"register@0#0 put=lost@0#0 {others} barrier kill#0",
                                 "--ranks-per-node 2 --max-restarts 1"))
        self.assertEqual(self.read(), "input\n")

    def test_a_file_that_another_rank_has_open_now_is_not_lost(self):
        steps = "open=a:out@{0} register@{0} restore put=1@{0} flush@{0} barrier"
        self.fails(self.model(steps.format(2) + " kill@2", f"--ranks-per-node 3 {WITH_FOLDER}"))
        self.succeeds(self.model(steps.format(1) + " save", f"--ranks-per-node 2 {WITH_FOLDER}"))
        self.assertEqual(self.read(), "1\n")

    def test_a_reader_follows_the_new_inode(self):
        self.succeeds(self.model("restore open=a:out register put=1 save put=lost unfinished",
                                 WITH_FOLDER))
        shutil.rmtree(self.folder / ".landfall")  # So its last writer may be alive.
        self.succeeds(self.model("open_reader=out restore open=a:out register put=2 close "
                                 "copy_reader=seen", WITH_FOLDER))
        self.assertEqual(self.read("seen"), "1\n2\n")

    def test_a_file_that_was_uncut_is_cut_only_to_where_appending_began(self):
        self.gives("restore open=uncut:out#0 register#0 put=1#0 close save#0 kill#0 "
                   "open=a:out register put=2 flush kill#1", "1\n2\n", restarts=2)

    def test_an_uncut_file_may_have_been_trimmed(self):
        self.gives("restore open=uncut:out register put=1#0 put=room#0 save#0 trim=2#0 kill#0",
                   "1\n")

    def test_behind_a_link_to_a_file_that_is_not_made_yet(self):
        (self.folder / "out").symlink_to("target")
        self.gives("restore register=out open=a:out#0 put=1#0 close save#0 open=a:out put=2 close "
                   "kill#0", "1\n2\n", "target")

    def test_in_a_file_of_all_ranks_that_one_has_registered(self):
        self.succeeds(self.model(
            "register=out@0 waive=out@1 restore open=fd:out register@0 barrier put=1#0 save#0 "
            "put=2 barrier kill@1#0 save", "--nodes 2 --max-restarts 1"))
        self.assertEqual(self.read(), "1\n1\n2\n2\n")

    def test_what_cannot_be_undone_is_refused(self):
        self.is_refused("restore open=FILE_at_start:out register put=1 save open=FILE_at_start:out "
                        "register put=2 put=3 save", "/out overwritten")
        (self.folder / "sea.nc").write_bytes(b"\x89HDF\r\n\x1a\n")
        self.is_refused("restore open=uncut:sea.nc register", "an HDF5 or NetCDF-4 file")

    def test_removed_files_are_freed_if_all_checkpoints_have_one_step(self):
        self.succeeds(self.model("restore touch=out remove_output=out" + " save_as_0" * 3))
        self.assertEqual(list(self.folder.glob(".landfall/.removed-*")), [])

    def test_removed_files_are_freed_across_short_shifts(self):
        for shift in range(4):
            self.succeeds(self.model(f"restore touch={shift} remove_output={shift} save unfinished",
                                     WITH_FOLDER))
        self.assertEqual(len(list(self.folder.glob(".landfall/.removed-*"))), 2)


class Copies(OutputTest):
    """The run is killed after its checkpoint, and after it has begun a file."""

    def lose(self, name, options=WITH_FOLDER, before="restore"):
        self.fails(self.model(f"{before} save wait_for_disk open=a:{name} register put=1 flush "
                              "kill", options))

    def test_of_a_project_undo_their_own_files_beside_the_working_folder(self):
        top, self.folder = self.folder, self.folder / "first/run"
        self.folder.mkdir(parents=True)
        (top / "first/out").mkdir()
        self.lose("../out/late")
        self.folder = shutil.copytree(top / "first", top / "copy") / "run"
        self.succeeds(self.model("restore", WITH_FOLDER))
        self.assertEqual([path.name for path in top.glob("*/out/late*") if "first" in path.parts],
                         ["late"])
        self.assertFalse((top / "copy/out/late").exists())

    def test_of_the_working_folder_alone_do_too(self):
        top, self.folder = self.folder, self.folder / "first"
        self.folder.mkdir()
        options = f"--job sea --checkpoint-dir {top}/saved"
        self.lose("late", options)
        self.folder = shutil.copytree(self.folder, top / "copy")
        self.succeeds(self.model("restore", options))
        self.assertEqual(list(top.glob("*/late")), [top / "first/late"])

    def test_of_the_checkpoints_that_are_put_back_undo_later_launches(self):
        self.succeeds(self.model("restore save unfinished", WITH_FOLDER))
        shutil.copytree(self.folder / "saved", self.folder / "backup")
        self.lose("late")
        # A branch cannot tell what its parent needs of that file.
        self.fails(self.model("restore open=a:late register", "--job sea --checkpoint-dir "
                              f"{shutil.copytree(self.folder / 'backup', self.folder / 'branch')}"),
                   "late with bytes")
        shutil.rmtree(self.folder / "saved")
        (self.folder / "backup").rename(self.folder / "saved")
        self.succeeds(self.model("restore", WITH_FOLDER))
        self.assertEqual([path.name for path in self.folder.glob("late*")], ["late.cut-1"])

    def test_of_an_output_folder_may_leave_a_link(self):
        self.fails(self.model("restore mkdir=a open=a:a/out register run_to=150 flush "
                              "wait_for_disk kill", WITH_FOLDER))
        (self.folder / "a").rename(self.folder / "large")
        (self.folder / "a").symlink_to("large")
        self.succeeds(self.model("restore age open=a:a/out register run_to=200", WITH_FOLDER))
        self.assertEqual(self.read("large/out"), series(200))

    def test_without_notes_refuse_it_though_no_saved_file_is_left(self):
        self.lose("late", before="restore open=a:out register put=1 close")
        (self.folder / "out").unlink()
        shutil.rmtree(self.folder / ".landfall")
        self.fails(self.model("restore open=a:late register", WITH_FOLDER), "late with bytes")

    def test_so_they_do_if_others_may_write_to_its_note(self):
        self.succeeds(self.model("restore open=a:out register put=1"))
        (self.folder / ".landfall/out").chmod(0o664)
        self.take_over(self.model("restore open=a:out register"), "out", "out with bytes")
        self.succeeds(self.model("restore open=a:out register"))


class Mounts(OutputTest):
    CONTAINER = "unshare --pid --fork --mount-proc"

    def beside_mounts(self, steps, wrapper="", options=""):
        job = self.start("unshare", "--map-root-user", "--mount", "sh", "-c",
                         "mkdir -p volume archive; touch real out; mount --bind volume archive && "
                         f"mount --bind real out || exit 77; exec {wrapper} {LANDFALL} run "
                         f"{WITH_FOLDER} {options} -- {RANK} restore {steps}")
        if job.finish() == 77 or "unshare:" in job.text:
            self.cannot_run("no mount namespace")
        return job

    def test_a_rename_into_another_is_rejected(self):
        self.fails(self.beside_mounts("touch=done rename_output=done:archive/done"),
                   "is on another file system")

    def test_a_full_working_folder_needs_no_journal(self):
        job = self.start("unshare", "--map-root-user", "--mount", "sh", "-c",
                         "mkdir full; mount -t tmpfs -o size=4k none full || exit 77; cd full; "
                         f"echo > ballast; exec {LANDFALL} run --max-restarts 1 -- {RANK} restore "
                         "open=a:../out register run_to=50 flush kill#0")
        if job.finish() == 77 or "unshare:" in job.text:
            self.cannot_run("no mount namespace")
        self.succeeds(job)
        self.assertEqual(self.read(), series(50))

    def test_an_uncut_file_gets_its_new_inode_before_other_ranks_open_it(self):
        (self.folder / "shared").write_text("0\n")
        opens = "open=uncut:shared barrier register@0 waive=shared@1 barrier"
        self.fails(self.beside_mounts(f"{opens} kill@1", options="--ranks-per-node 2"))
        self.succeeds(self.beside_mounts(f"{opens} put=1@1 flush barrier save", self.CONTAINER,
                                         "--ranks-per-node 2"))
        self.assertEqual(self.read("shared"), "0\n1\n")

    def test_what_an_idle_file_gains_between_the_restore_and_its_registering_is_cut(self):
        self.assertEqual(self.beside_mounts("open=a:idle register put=1 close save save "
                                            "unfinished").finish(), STOPPED)
        # As from a rank on the last machine, which still had it open.
        self.succeeds(self.beside_mounts("open=fd:idle put=stale close open=a:idle register put=2",
                                         self.CONTAINER))
        self.assertEqual(self.read("idle"), "1\n2\n")

    def test_a_shared_file_that_gets_it_later_lets_no_checkpoint_pass(self):
        opens = "open=uncut:shared barrier register@0 waive=shared@1 barrier"
        self.assertEqual(self.beside_mounts(f"{opens} close barrier save unfinished", "",
                                            "--ranks-per-node 2").finish(), STOPPED)
        self.fails(self.beside_mounts(f"{opens} save", self.CONTAINER, "--ranks-per-node 2"),
                   "replaced since this rank opened it")

    def test_a_file_that_is_one_goes_on_in_another_container(self):
        self.assertEqual(self.beside_mounts("open=a:out register run_to=150 unfinished").finish(),
                         STOPPED)
        self.succeeds(self.beside_mounts("open=a:out register run_to=200", self.CONTAINER))
        self.assertEqual(self.read("real"), series(200))


class OtherUsers(OutputTest):
    STEPS = "restore open=a:out register run_to=150 flush kill#0"

    def test_no_link_among_the_notes_is_followed(self):
        private = self.folder / "home" / "out"
        private.parent.mkdir()
        for name, plant in (("file", lambda notes: (notes / "out").symlink_to(private)),
                            ("hard", lambda notes: os.link(private, notes / "out")),
                            ("folder", lambda notes: (notes.rmdir(), notes.symlink_to("../home")))):
            with self.subTest(name):
                private.write_text("thesis\n")
                (self.folder / name / ".landfall").mkdir(parents=True)
                plant(self.folder / name / ".landfall")
                self.gives(self.STEPS.replace(":out", f":{name}/out"), series(150), f"{name}/out")
                self.assertEqual(private.read_bytes(), b"thesis\n")

    def test_nor_is_their_link_on_a_saved_path(self):
        (self.folder / "home").mkdir()
        steps = ("restore open=a:{0}/empty#0 register#0 close save#0 open=a:{0}/new#0 register#0 "
                 "put=1#0 close touch={0}.ready await={0}.go kill#0")
        for name, place, target in ("file", "file/empty", "home/empty"), ("all", "all", "home"):
            for private in "empty", "new":
                (self.folder / "home" / private).write_text("thesis\n")
            (self.folder / name).mkdir()
            job = self.model(steps.format(name))
            wait_for((self.folder / f"{name}.ready").exists, "the first attempt")
            (self.folder / place).rename(self.folder / f"{name}.old")
            (self.folder / place).symlink_to(self.folder / target)
            try:
                os.lchown(self.folder / place, os.geteuid() + 1, -1)
            except OSError:
                self.cannot_run("only root can give a link away")
            finally:
                (self.folder / f"{name}.go").touch()
                job.finish()
            self.assertEqual([self.read("home/empty"), self.read("home/new")], ["thesis\n"] * 2)
            self.fails(job, "another user's link")

    def test_a_folder_that_they_have_renamed_keeps_its_files(self):
        (self.folder / ".landfall").mkdir()
        # One has the size of a note of 0.6.0.
        for result in series(1000), series(1000)[:392]:
            (self.folder / ".landfall/out").write_text(result)
            self.is_refused("restore open=a:out register", "which is no note")
            self.assertEqual(self.read(".landfall/out"), result)

    def test_their_folder_is_left_alone(self):
        (self.folder / ".landfall").mkdir()
        try:
            os.chown(self.folder / ".landfall", os.geteuid() + 1, -1)
        except OSError:
            self.cannot_run("only root can give a folder away")
        self.gives(self.STEPS + " close rename_output=out:old kill#1", series(150), "old", 2)
        self.assertEqual(list((self.folder / ".landfall").iterdir()), [])

    def test_their_run_goes_on_in_a_copy(self):
        self.succeeds(self.model("restore touch=a rename_output=a:b save unfinished", WITH_FOLDER))
        try:
            os.chown(self.folder / ".landfall", os.geteuid() + 1, -1)
        except OSError:
            self.cannot_run("only root can give a folder away")
        self.fails(self.model("restore", WITH_FOLDER), "another user's", "cp -r")
        self.folder = shutil.copytree(self.folder, self.folder / "copy",
                                      ignore=shutil.ignore_patterns("copy"))
        self.succeeds(self.model("restore", WITH_FOLDER))

    def test_their_running_job_keeps_its_file(self):
        running = self.model("restore open=a:out register touch=running await=refused")
        wait_for((self.folder / "running").exists, "the first job")
        try:
            for name in "out", ".landfall":
                os.chown(self.folder / name, os.geteuid() + 1, -1)
        except OSError:
            (self.folder / "refused").touch()
            self.succeeds(running)
            self.cannot_run("only root can give a folder away")
        self.is_refused("restore open=a:out register", "another user's job")
        (self.folder / "refused").touch()
        self.succeeds(running)

    def test_a_list_of_renames_that_they_may_write_to_is_not_obeyed(self):
        steps = "restore open=a:out register run_to=150 wait_for_disk close rename_output=out:old"
        self.fails(self.model(steps + " kill", WITH_FOLDER))
        journal, = self.folder.glob(".landfall/.moves/*-0")
        journal.chmod(0o666)
        self.fails(self.model("restore", WITH_FOLDER), "another user may have written")
        self.assertEqual(self.read("old"), series(150))
        journal.chmod(0o644)
        self.succeeds(self.model(steps, WITH_FOLDER))


class PowerCuts(OutputTest):
    """The power cut is a copy of a mounted image."""

    def test_leave_what_was_registered_or_closed_before_a_checkpoint(self):
        self.check("")

    def test_leave_all_that_is_needed_to_undo_a_rename_or_removal(self):
        self.check("rename_output=out0:old@0 remove_output=out1@1 open=a:out{} register put=new "
                   "flush barrier")

    def check(self, last_steps):
        script = f"""
            truncate -s 32M before.img && mkfs.ext4 -q before.img && mkdir disk &&
              mount -n -o loop before.img disk || exit 77
            line() {{ cd disk
              exec {LANDFALL} run --nodes 2 {WITH_FOLDER} -- {RANK} restore "$@"; }}
            (line open=a:closed{{}} put=whole open=ofstream:out{{}} register run_to=100 \\
              open=a:late{{}} put=whole close save wait_for_disk {last_steps} \\
              touch=../paused await=never) &
            until [ -e paused ]; do sleep 0.1; done
            cp before.img after.img; kill -INT $!; wait
            umount -n disk && mount -n -o loop after.img disk && mkdir seen && cp disk/[cl]* seen
            (line open=ofstream:out{{}} register put=101 run_to=200) && cp disk/out? seen"""
        if os.geteuid() != 0:
            self.cannot_run("only root can mount an image")
        job = self.start("unshare", "--mount", "bash", "-mc", script)
        if job.finish() == 77:
            self.cannot_run("no loop device: " + job.text)
        self.succeeds(job)
        for rank in range(2):
            self.assertEqual(self.read(f"seen/out{rank}"), series(200))
            for name in "closed", "late":
                self.assertEqual(self.read(f"seen/{name}{rank}"), "whole\n")


class Replacements(OutputTest):
    """A machine is paused, and a spare takes its place. Its rank then wakes before its launcher."""

    def outlives(self, before, after):
        steps = f"restore {before} touch=paused@0#0 await=wake@0#0 {after} touch=woke@0#0 barrier"
        jobs = [self.launch_node(node, "--nodes 2 --spare-nodes 1 --max-restarts 1", "env",
                                 f"LANDFALL_MACHINE={node}", RANK, *steps.split(),
                                 "touch=written@0", "await=end", "run_to=200") for node in range(3)]
        wait_for((self.folder / "paused").exists, "the first attempt")
        old = [pid for pid in self.processes()
               if environment_of(pid).get("LAUNCH_LOG") == str(jobs[0].log)]
        rank, = self.processes("output_rank", machine=0)
        for pid in old:
            os.kill(pid, signal.SIGSTOP)
        wait_for((self.folder / "written").exists, "the next attempt")
        (self.folder / "wake").touch()
        os.kill(rank, signal.SIGCONT)
        wait_for(lambda: (self.folder / "woke").exists() or rank not in self.processes(),
                 "the old rank")
        (self.folder / "end").touch()
        for job in jobs[1:]:
            self.succeeds(job)
        for pid in set(old) & set(self.processes()):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self.await_end_of_all()
        self.assertEqual(self.read("out0"), series(200))

    def test_it_cannot_write_through_what_it_has_open(self):
        self.outlives("open=fd:out{} register run_to=150", "put=stale@0#0")
        self.assertTrue((self.folder / "woke").exists())
        self.assertEqual((self.folder / "out0").stat().st_mode & 0o777, 0o640)

    def test_nor_to_a_file_that_cannot_be_cut(self):
        self.outlives("open=uncut:out{} register run_to=100", "put=stale@0#0 flush@0#0")
        self.assertTrue((self.folder / "woke").exists())

    def test_nor_before_the_first_checkpoint(self):
        self.outlives("open=fd:out{} register run_to=50", "put=stale@0#0")
        self.assertTrue((self.folder / "woke").exists())

    def test_nor_by_opening_and_registering_it_again(self):
        self.outlives("open=fd:out{} register run_to=150",
                      "open=fd:out0@0#0 register@0#0 put=stale@0#0")

    def test_nor_by_renaming_it(self):
        self.outlives("open=fd:out{} register run_to=150", "close@0#0 rename_output=out0:old@0#0")

    def test_nor_by_registering_the_file_late(self):
        self.outlives("open=fd:out{}@1 register@1 barrier",
                      "open=fd:out0@0 register@0 put=stale@0#0 run_to=50")


if __name__ == "__main__":
    main()
