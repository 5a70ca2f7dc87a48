"""A restart runs the program that its checkpoint is of, or refuses."""

import os
import shutil
import signal

from harness import BIN, LaunchTest, main, wait_for


class Rebuilds(LaunchTest):
    def build(self, source, name):
        """As a linker does, it makes a new file."""
        (self.folder / name).unlink(missing_ok=True)
        shutil.copy(BIN / source, self.folder / name)

    def setUp(self):
        super().setUp()
        self.build("forced_rank_1", "model")
        self.build("forcing_1/libforcing.so", "libforcing.so")

    def launch(self, options, *command, env=None):
        return super().launch(options, *command,
                              env={"LD_LIBRARY_PATH": str(self.folder), **(env or {})})

    def restart_after(self, change, *command):
        job = self.launch("--nodes 2 --max-restarts 2", *command)
        job.await_text("field 11", 2)
        change()
        rank, = self.processes("model", rank=1) + self.processes("python3", rank=1)
        os.kill(rank, signal.SIGKILL)
        return job

    def is_refused(self, job):
        self.fails(job, "no restart can cure", "built anew")
        self.assertEqual(job.text.count("field"), 2, job.text)

    def test_the_launchers_own_command_stays_as_it_was(self):
        job = self.restart_after(lambda: self.build("forced_rank_2", "model"), "./model")
        self.assertEqual(self.succeeds(job).count("field 22"), 2, job.text)

    def test_before_any_restore_all_begin_with_the_new_one(self):
        self.build("saving_rank", "model")
        job = self.launch("--nodes 2 --max-restarts 1", "./model", "say=ready", "await_error#0",
                          "ask=0#1")
        job.await_text("ready", 2)
        self.build("grid_rank", "model")
        os.kill(self.processes("model", rank=1)[0], signal.SIGKILL)
        self.assertEqual(self.succeeds(job).count("goes on"), 2, job.text)

    def test_but_not_once_a_job_has_asked_for_one(self):
        job = self.launch("--nodes 2 --max-restarts 1", "sh", "-c",
                          "script=$LANDFALL_RANK.py; echo $LANDFALL_RESTARTS > $script; "
                          f"exec {BIN}/grid_rank restore barrier die@1#0 barrier $script")
        job.finish()
        self.assertEqual(job.text.count("not the program that the run began with"), 2, job.text)

    def test_a_scripts_program_is_refused(self):
        self.is_refused(self.restart_after(lambda: self.build("forced_rank_2", "model"),
                                           "sh", "-c", "./model"))

    def test_so_is_a_library_without_a_build_id(self):
        self.is_refused(self.restart_after(
            lambda: self.build("forcing_2/libforcing.so", "libforcing.so"), "./model"))

    def test_and_an_edited_python_script(self):
        script = self.folder / "model.py"
        script.write_text("1")
        self.is_refused(self.restart_after(lambda: script.write_text("2"), "./model", "model.py"))

    def test_also_one_of_any_name_that_has_left_its_folder(self):
        script = self.folder / "forecast"
        script.write_text("1")
        (self.folder / "elsewhere").mkdir()
        (self.folder / "elsewhere/python3").symlink_to("../model")
        self.is_refused(self.restart_after(
            lambda: script.write_text("2"), "env", "-C", "elsewhere", f"PWD={self.folder}",
            "./python3", "forecast"))

    def test_but_no_file_that_follows_pythons_code(self):
        (self.folder / "python3").symlink_to("model")
        output = self.folder / "series"
        for code in "-um model", "-mmodel", "-", ".":
            with self.subTest(code):
                output.write_text("1")
                job = self.restart_after(lambda: output.write_text("2"), "env",
                                         f"PWD={self.folder}", "./python3", *code.split(), "series")
                self.assertEqual(self.succeeds(job).count("field 22"), 2, job.text)

    def test_but_no_copy_of_the_same_build(self):
        job = self.restart_after(lambda: self.build("forced_rank_1", "model"),
                                 "sh", "-c", "./model")
        self.assertEqual(self.succeeds(job).count("field 22"), 2, job.text)

    def test_nor_does_a_smaller_job_mix_two_builds(self):
        self.build("forced_rank_2", "new")
        script = '[ "$LANDFALL_RANK$LANDFALL_RESTARTS" != 11 ] || cd later; exec ./model'
        (self.folder / "later").mkdir()
        (self.folder / "new").rename(self.folder / "later/model")
        jobs = [self.launch_node(node, "--nodes 3 --min-nodes 2 --max-restarts 2", "env",
                                 f"LD_LIBRARY_PATH={self.folder}", "sh", "-c", script)
                for node in range(3)]
        wait_for(lambda: all("field 11" in job.text for job in jobs), "the checkpoint")
        self.kill_launcher(jobs.pop())
        for job in jobs:
            self.assertIn("field 22 on 2 nodes", self.succeeds(job))
        self.assertIn("built anew", jobs[0].text)


if __name__ == "__main__":
    main()
