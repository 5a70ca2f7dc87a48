"""A model of appends, renames and removals is killed before a system call, also in its restore.

FILING_SEEDS=FIRST-LAST chooses the seeds. With FILING_STRIDE=1 it is killed before each in turn."""

import itertools
import os
import random
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import BIN, LaunchTest, main
from test_file_systems import MountTest

FIRST, LAST = map(int, os.environ.get("FILING_SEEDS", "1-2").split("-"))
STRIDE = int(os.environ.get("FILING_STRIDE", 53))


def tree_of(top):
    return {str(path.relative_to(top)): path.read_text() for path in top.rglob("*")
            if path.is_file() and ".landfall" not in path.parts}


def results_in(top):
    return {name: text for name, text in tree_of(top).items() if text and ".cut-" not in name}


class Model:
    def setUp(self):
        super().setUp()
        self.top = Path(tempfile.mkdtemp(dir="/dev/shm"))  # It makes thousands of syncs.
        self.addCleanup(shutil.rmtree, self.top)
        self.names = itertools.count()

    def new_path(self):
        return self.top / str(next(self.names))

    def model(self, work, seed, deaths=(), options="", *variables):
        work.mkdir(exist_ok=True)
        return self.launch(f"--ranks-per-node 2 --job sea {options}", "env", "-C", work,
                           *variables, BIN / "filing_rank", str(seed), *deaths)

    def undisturbed(self, seed):
        work = self.new_path()
        self.succeeds(self.model(work, seed))
        return results_in(work)


class Filing(Model, LaunchTest):
    def test_restarts_give_the_undisturbed_files_and_set_nothing_aside(self):
        for seed in range(FIRST, LAST + 1):
            expected, chance = self.undisturbed(seed), random.Random(seed)
            for point in itertools.count(1 + seed % STRIDE, STRIDE):
                work, rank = self.new_path(), seed // 2 % 2
                deaths = [f"{rank}:{point}", f"{rank}:{chance.randint(1, 60)}"]
                text = self.succeeds(self.model(work, seed, deaths, "--max-restarts 2"))
                self.assertEqual({name: text for name, text in tree_of(work).items() if text},
                                 expected, f"seed {seed}, {deaths}:\n{text}")
                shutil.rmtree(work)
                if "restart 1 of" not in text:
                    break
            self.assertGreater(point, 100)

    def intrude(self, work, chance, record):
        """Another job appends to one of the files. Gives whether there was one."""
        names = sorted(name for name in results_in(work) if re.fullmatch(r"r\d\.(\d|series)", name))
        if names:
            self.succeeds(self.launch(chance.choice(("", "--max-restarts 1")), "env", "-C", work,
                                      BIN / "output_rank", f"open=a:{chance.choice(names)}",
                                      "restore", "register", f"put={record}"))
        return bool(names)

    def test_launches_do_too_and_lose_no_byte_of_a_stranger(self):
        for seed, story in itertools.product(range(FIRST, LAST + 1), range(3)):
            expected, chance = self.undisturbed(seed), random.Random(f"{seed} {story}")
            work, saved, foreign, frozen, told = self.new_path(), self.new_path(), [], {}, ""
            for launch in range(30):
                deaths = [f"{chance.randrange(2)}:{chance.randint(1, 200)}"] * (launch < 4)
                before = tree_of(work) if launch else {}
                job = self.model(work, seed, deaths, f"--checkpoint-dir {saved}")
                status = job.finish()
                told += f"\nseed {seed}, story {story}, {deaths}:\n{job.text}"
                for record in foreign:
                    self.assertIn(record, "".join(tree_of(work).values()), told)
                self.assertEqual({top: tree_of(top) for top in frozen}, frozen, told)
                if status == 0:
                    break
                if refusal := re.search(r"finds (\S+) written by another.*?`(.*?)`", job.text):
                    name = str(Path(refusal[1]).relative_to(work))
                    self.assertTrue(foreign, told)
                    self.assertEqual((work / name).read_text(), before[name], told)
                    subprocess.run(refusal[2], shell=True, check=True, cwd=work)
                    continue
                self.assertIn("SIGKILL", job.text, told)
                event = chance.choice(("nothing", "move", "copy", "stranger"))
                told += event
                if event == "move":
                    work, saved = work.rename(self.new_path()), saved.rename(self.new_path())
                elif event == "copy":
                    frozen[work] = tree_of(work)
                    work, saved = (shutil.copytree(top, self.new_path()) for top in (work, saved))
                elif event == "stranger" and self.intrude(work, chance, f"foreign{launch}"):
                    foreign.append(f"foreign{launch}")
            self.assertEqual(status, 0, told)
            self.assertEqual(results_in(work), expected, told)


class PowerCuts(Model, MountTest):
    def test_launches_give_the_undisturbed_files(self):
        mkfs = shutil.which("mkfs.ext4", path="/usr/sbin:/sbin") or self.skipTest("no mkfs.ext4")
        for seed in range(FIRST, LAST + 1):
            expected, chance, told = self.undisturbed(seed), random.Random(seed), ""
            # The checkpoints are on another disk, and outlive the cut.
            image, saved, work = self.new_path(), self.new_path(), self.folder / str(seed)
            subprocess.run([mkfs, "-q", image, "16M"], check=True, stdout=subprocess.DEVNULL)
            self.mount("mount", "-o", "loop,commit=999,noauto_da_alloc", image, work)
            for launch in range(6):
                stops = [f"{chance.randrange(2)}:{chance.randint(1, 120)}"] * (launch < 5)
                job = self.model(work, seed, stops, f"--checkpoint-dir {saved}", "POWER_CUT=1")
                status = job.finish()
                told += f"\nseed {seed}, {stops}:\n{job.text}"
                self.await_end_of_all()
                if status == 0:
                    break
                subprocess.run(["umount", work], check=True)
                subprocess.run(["mount", "-o", "loop,commit=999,noauto_da_alloc", image, work],
                               check=True)
            self.assertEqual(status, 0, told)
            self.assertEqual(results_in(work), expected, told)


if __name__ == "__main__":
    main()
