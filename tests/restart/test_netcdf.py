"""The NetCDF example writes the same file, wherever its writer is killed."""

import re
import subprocess

from harness import BIN, LaunchTest, main


class Kills(LaunchTest):
    def run_model(self, name, kill_at=0):
        work = self.folder / name
        work.mkdir()
        job = self.launch("--nodes 2 --max-restarts 1", "env", "-C", work, f"KILL_AT={kill_at}",
                          f"LD_PRELOAD={BIN}/libdying_writer.so", BIN / "c_netcdf_output")
        return work, self.succeeds(job)

    def test_the_file_is_that_of_an_undisturbed_run(self):
        calm, _ = self.run_model("calm")
        dump = subprocess.check_output(["ncdump", "-v", "time,heat", calm / "sea.nc"], text=True)
        steps = range(3, 61, 3)
        self.assertTrue([int(word) for word in re.findall(r"\d+", dump.split("data:")[1])]
                        == [*steps, *(step * cell for step in steps for cell in range(4000))])

        writes = (calm / "writes").stat().st_size
        resumptions = set()
        for kill_at in sorted({1, 2, 3, *range(writes, 0, -(writes // 10))}):
            with self.subTest(kill_at):
                work, text = self.run_model(str(kill_at), kill_at)
                resumptions.add(re.search(r"restart 1 of 1\b.*?from (step \d+|the beginning)",
                                          text)[1])
                self.assertTrue((work / "sea.nc").read_bytes() == (calm / "sea.nc").read_bytes())
        self.assertLessEqual({"the beginning", "step 10", "step 30", "step 50"}, resumptions)


if __name__ == "__main__":
    main()
