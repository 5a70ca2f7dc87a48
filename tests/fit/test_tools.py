"""Programs under the usual tools, with the library as it is installed: built without them."""

import os
import re
import resource
import shutil
import subprocess
from pathlib import Path

from harness import BIN, LANDFALL, LaunchTest, main

ROOT = Path(__file__).resolve().parents[2]
RANK = BIN / "fit_rank"
C_PROGRAM = ROOT / "examples" / "c" / "step_loop.c"
LAYOUT = "--nodes 2 --ranks-per-node 2 --heap 8MiB --silence 1min"
MIB = 1 << 20


def cap_private_memory():
    """So that a tool that does touch all of it fails the test, and not the machine."""
    resource.setrlimit(resource.RLIMIT_FSIZE, (600 * MIB, 600 * MIB))


class Tools(LaunchTest):
    def need(self, tool):
        if not shutil.which(tool):
            self.cannot_run(f"{tool} is not installed")

    def build(self, source, *flags):
        compiler = [os.environ["CC"]] if source.suffix == ".c" else [os.environ["CXX"],
                                                                     "-std=c++20"]
        program, libraries = self.folder / source.stem, BIN.parent / "lib"
        subprocess.run([*compiler, "-g", *flags, f"-I{ROOT / 'include'}", source, "-o", program,
                        f"-L{libraries}", f"-Wl,-rpath,{libraries}", "-llandfall", "-lfmt", "-lm"],
                       check=True)
        return program


class Debuggers(Tools):
    def test_valgrind_reports_nothing(self):
        self.need("valgrind")
        valgrind = ["valgrind", "-q", "--error-exitcode=9", "--leak-check=full"]
        for program in ([RANK, "undefined"], [self.build(C_PROGRAM), 8192, 5]):
            self.succeeds(self.launch(LAYOUT, *valgrind, *program, preexec_fn=cap_private_memory))

    def test_a_restart_under_valgrind_gets_its_checkpoint(self):
        self.need("valgrind")
        script = ('[ $LANDFALL_RESTARTS = 1 ] && set -- valgrind -q --leak-check=no "$@"; '
                  'exec "$@" restore save=1#0 raise=9#0')
        job = self.launch("--heap 8MiB --silence 1min --max-restarts 1", "sh", "-c", script, "sh",
                          BIN / "saving_rank", preexec_fn=cap_private_memory)
        self.assertIn("restored 1 whole", self.succeeds(job))

    def test_a_checkpoint_under_valgrind_finds_a_static_libgfortran(self):
        self.need("valgrind")
        program = BIN / "static_buffering_driver"
        if not program.exists():
            self.skipTest("the build has no Fortran")
        self.succeeds(self.launch("--heap 8MiB --silence 1min --max-restarts 1", "valgrind", "-q",
                                  "--leak-check=no", program, "line",
                                  preexec_fn=cap_private_memory))
        self.assertEqual((self.folder / "line").read_text(), "buffered")

    def test_valgrinds_leak_check_touches_only_what_is_used(self):
        self.need("valgrind")
        job = self.start("valgrind", "-q", RANK, "exit", preexec_fn=cap_private_memory)
        _, status, usage = os.wait4(job.process.pid, 0)
        self.assertEqual(status, 0, job.text)
        self.await_end_of_all()  # No launcher waits for the engine.
        self.assertLess(usage.ru_maxrss << 10, 300 * MIB)

    def test_locking_all_memory_takes_only_what_is_used(self):
        text = self.succeeds(self.launch(LAYOUT, RANK, "lock", preexec_fn=cap_private_memory))
        if "may not lock" in text:
            self.skipTest("ulimit -l is too low")
        sizes = [int(size) for size in re.findall(r"resident: (\d+) MiB", text)]
        self.assertEqual(len(sizes), 4, text)
        self.assertLess(max(sizes), 64)

    def test_a_core_file_holds_the_buffers_and_little_else(self):
        self.need("gdb")
        pattern = Path("/proc/sys/kernel/core_pattern").read_text()
        if pattern.startswith(("|", "/", "@")) or resource.getrlimit(resource.RLIMIT_CORE)[1] == 0:
            self.skipTest("core files do not go to the working folder")
        job = self.start("sh", "-c", 'ulimit -c $(ulimit -Hc) && exec "$@"', "sh", LANDFALL, "run",
                         "--heap", "256MiB", "--", RANK, "crash", preexec_fn=cap_private_memory)
        self.fails(job, "SIGABRT")
        core = max(self.folder.iterdir(), key=lambda file: file.stat().st_size)
        self.assertLess(core.stat().st_size, 100 * MIB)
        shown = subprocess.run(["gdb", "-nx", "-batch", "-ex", "print *symmetric_numbers",
                                "-ex", "print *private_numbers", RANK, core],
                               capture_output=True, text=True)
        self.assertIn("$1 = 4711\n$2 = 4712", shown.stdout, shown.stderr)


class Sanitizers(Tools):
    def run_with(self, sanitizer):
        flag = f"-fsanitize={sanitizer}"
        self.succeeds(self.launch(LAYOUT, self.build(ROOT / "tests/fit/fit_rank.cpp", flag),
                                  "undefined"))
        self.succeeds(self.launch(LAYOUT, self.build(C_PROGRAM, flag), 8192, 5))

    def test_address(self):
        self.run_with("address")

    def test_thread(self):
        self.run_with("thread")


if __name__ == "__main__":
    main()
