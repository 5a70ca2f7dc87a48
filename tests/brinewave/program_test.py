"""Runs brinewave as a user would. Usage: program_test.py BIN_DIRECTORY [TEST...]"""
import json
import os
import pathlib
import struct
import subprocess
import sys
import tempfile
import unittest
from unittest.mock import patch

BIN = pathlib.Path(sys.argv.pop(1))


def brinewave(layout, arguments, folder=None):
    command = [BIN / "landfall", "run", *layout.split(), "--", BIN / "brinewave"]
    return subprocess.run(command + arguments.split(), cwd=folder, capture_output=True, text=True)


class Program(unittest.TestCase):
    def result(self, layout, arguments):
        run = brinewave(layout, arguments + " --json --no-picture")
        self.assertEqual(run.returncode, 0, run.stderr)
        return json.loads(run.stdout)

    def test_same_bits(self):
        arguments = "--grid 96x192 --steps 15"
        alone = self.result("--nodes 1 --ranks-per-node 1", arguments)
        for layout in ["--nodes 1 --ranks-per-node 6",
                       "--nodes 6 --ranks-per-node 1 --network none",
                       "--nodes 3 --ranks-per-node 3,1,2 --network congested",
                       "--nodes 2 --ranks-per-node 2 --network hostile --mtu 1500"]:
            with self.subTest(layout):
                result = self.result(layout, arguments)
                self.assertEqual(result["field_hash"], alone["field_hash"])
                self.assertEqual(result["bytes_checked"], 15 * 96 * 192 * 16)
        other = self.result("--nodes 1 --ranks-per-node 1", arguments + " --seed 2")
        self.assertNotEqual(other["field_hash"], alone["field_hash"])

    def test_resumes(self):
        sea = "--grid 32x64 --steps 10"
        with tempfile.TemporaryDirectory() as folder, patch.dict(os.environ, LANDFALL_JOB="sea"):
            layout = f"--nodes 2 --checkpoint-dir {folder}"
            self.result(layout, "--grid 32x64 --steps 11 --checkpoint-every 10")
            subprocess.run([BIN / "landfall", "checkpoints", folder, "--resume-as", "sea"],
                           check=True)
            for other, cause in (("--grid 64x32 --steps 11", "is of --grid 32x64 --seed 1"),
                                 (sea + " --seed 2", "this run has --grid 32x64 --seed 2"),
                                 ("--grid 32x64 --steps 9", "is of step 10, beyond --steps 9")):
                run = brinewave(layout, other + " --checkpoint-every 10 --no-picture")
                self.assertEqual(run.returncode, 1, run.stderr)
                self.assertIn(cause, run.stderr)
            resumed = self.result(layout, sea + " --checkpoint-every 10")
        self.assertEqual(resumed["steps_per_second"], 0)
        self.assertEqual(resumed["field_hash"], self.result("--nodes 2", sea)["field_hash"])

    def test_any_ranks(self):
        sea = "--grid 10x23 --checkpoint-every 3 --steps "
        with tempfile.TemporaryDirectory() as folder, patch.dict(os.environ, LANDFALL_JOB="sea"):
            # The shifts go on from steps 3, 6 and 9, whose lines run along each axis in turn.
            for ranks, steps in ((4, 4), (3, 7), (7, 10), (2, 14)):
                result = self.result(f"--ranks-per-node {ranks} --checkpoint-dir {folder}",
                                     f"{sea}{steps}")
                self.assertEqual(result["field_hash"],
                                 self.result("--nodes 1", f"{sea}{steps}")["field_hash"])
                subprocess.run([BIN / "landfall", "checkpoints", folder, "--resume-as", "sea"],
                               check=True)

    def test_names_itself(self):
        sea = "--grid 32x64 --checkpoint-every 10 --steps "
        with tempfile.TemporaryDirectory() as folder, patch.dict(os.environ, LANDFALL_JOB=""):
            layout = f"--nodes 2 --checkpoint-dir {folder}"
            self.result(layout, sea + "11")
            self.assertEqual(os.listdir(folder), ["brinewave"])
            self.result(layout + " --job other", sea + "11 --seed 2")
            self.assertCountEqual(os.listdir(folder), ["brinewave", "other"])
            subprocess.run([BIN / "landfall", "checkpoints", folder, "--resume-as", "brinewave"],
                           check=True)
            run = brinewave(layout + " --max-restarts 2", sea + "20 --seed 2 --no-picture")
            self.assertEqual(run.returncode, 1, run.stderr)
            self.assertIn("Another sea needs another folder", run.stderr)
            self.assertNotIn("restart 1", run.stderr)
            resumed = self.result(layout, sea + "20")
        self.assertEqual(resumed["field_hash"], self.result("--nodes 2", sea + "20")["field_hash"])

    def test_defaults(self):
        with tempfile.TemporaryDirectory() as folder:
            run = brinewave("--nodes 2 --ranks-per-node 2", "", folder)
            self.assertEqual(run.returncode, 0, run.stderr)
            picture = pathlib.Path(folder, "brinewave.png").read_bytes()
        self.assertEqual(picture[1:4], b"PNG")
        self.assertEqual(struct.unpack(">II", picture[16:24]), (1280, 720))
        self.assertGreater(len(picture), 100_000, "a blank picture would compress to nothing")
        self.assertRegex(run.stdout, r"(?s)64 x 128.*step +50 of 500.*steps a second.*p50.*p99")
        self.assertIn(f"{500 * 64 * 128 * 16} bytes", run.stdout)
        self.assertRegex(run.stdout, r"Highest wave +[2-4]\.", "rogue waves should have grown")

    def test_options(self):
        layout = "--nodes 2 --ranks-per-node 2"
        self.assertEqual(self.result(layout, "--block 1MiB --steps 1")["block_bytes"], 1 << 20)
        for arguments, cause in [("--block 100", "multiple of 16"),
                                 ("--grid 0x32", "a side has 1 to"),
                                 ("--steps 0", "--steps"),
                                 ("--picture /no/such/folder/sea.png", "cannot write")]:
            with self.subTest(arguments):
                run = brinewave(layout, arguments)
                self.assertNotEqual(run.returncode, 0)
                self.assertIn(cause, run.stderr)

    def test_zeros_in_front_change_no_number(self):
        for padded in ("--grid 010x012 --steps 010 --seed 010", "--block 0160 --steps 09"):
            first = self.result("--nodes 1", padded)
            second = self.result("--nodes 1", padded.replace(" 0", " ").replace("x0", "x"))
            for field in ("block_bytes", "field_hash"):
                self.assertEqual(first[field], second[field])

    def test_lost_output(self):
        command = [BIN / "brinewave", "--steps", "1"]
        with open(__file__) as read_only:
            run = subprocess.run([*command, "--json", "--no-picture"], stdout=read_only,
                                 stderr=subprocess.PIPE, text=True)
        self.assertEqual(run.returncode, 1)
        self.assertIn("cannot write the result", run.stderr)

        with tempfile.TemporaryDirectory() as folder:
            pipe = pathlib.Path(folder, "pipe")
            os.mkfifo(pipe)
            # SIGPIPE stays ignored, so that writing fails once the reader has gone.
            with subprocess.Popen([*command, "--picture", pipe], stderr=subprocess.PIPE, text=True,
                                  restore_signals=False) as run:
                pipe.open().close()
                self.assertIn("cannot write the picture", run.stderr.read())
            self.assertEqual(run.returncode, 1)
            self.assertTrue(pipe.exists(), "a failed write must not delete its target")


unittest.main()
