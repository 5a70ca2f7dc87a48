"""Prints what each public means fails at.   run.py GFORTRAN..."""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CASES = """numbered huge newunit internal binary pipe line huge_line newunit_line shared
asynchronous input reading within""".split()
MEANS = ["all", "size", "files", "walk", "all files", "all size files", "all files walk"]
LINKS = {"shared": [], "static": ["-static-libgfortran"],
         "hidden": ["-static-libgfortran", "-s", "-Wl,--exclude-libs,ALL"]}


def outcome(program, case, means):
    with tempfile.TemporaryDirectory() as folder:
        os.mkfifo(f"{folder}/fifo")
        with open(os.open(f"{folder}/fifo", os.O_RDWR | os.O_NONBLOCK), "r+b", 0) as pipe:
            pipe.write(b"ab")
            try:
                status = subprocess.run([program, case, *means.split()], cwd=folder, timeout=2,
                                        stdin=subprocess.DEVNULL, capture_output=True).returncode
            except subprocess.TimeoutExpired:
                return "hangs"
            if status != -9:
                return "crashes" if status < 0 else "stops"
            data = pipe.read(99) if case == "pipe" else Path(folder, "out").read_bytes()
            return "" if b"kept" in data else "loses"


for compiler in sys.argv[1:]:
    for link, options in LINKS.items():
        with tempfile.TemporaryDirectory() as build, ThreadPoolExecutor(28) as pool:
            subprocess.run([compiler, "-pthread", Path(__file__).resolve().with_name("means.f90"),
                            "-o", "means", *options], cwd=build, check=True)
            table = {means: pool.map(outcome, [f"{build}/means"] * len(CASES), CASES,
                                     [means] * len(CASES)) for means in MEANS}
            for means, results in table.items():
                failures = [f"{case} {what}" for case, what in zip(CASES, results) if what]
                print(compiler, link, means, len(CASES) - len(failures), ", ".join(failures),
                      sep=" | ")
