"""Times Brinewave on 32 launchers of one machine, while one falls silent, and later four.

    python3 tests/restart/time_losses.py build/bin

Each comes back after 3 s of the smaller job. It is a benchmark, and no test."""

import json
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BIN = Path(sys.argv[1]).resolve()
NODES = 32
MODEL = [BIN / "brinewave", "--no-picture", "--grid", "250x250", "--checkpoint-every", "50"]


def undisturbed(steps):
    return json.loads(subprocess.run(
        [BIN / "landfall", "run", "--nodes", str(NODES), "--", *MODEL, "--json", "--steps",
         str(steps)], check=True, capture_output=True).stdout)


def family(pid):
    children = [int(child) for file in Path(f"/proc/{pid}/task").glob("*/children")
                for child in file.read_text().split()]
    return [pid, *(each for child in children for each in family(child))]


class Forecast:
    def __init__(self, folder, steps):
        self.folder, self.steps, self.log = folder, steps, folder / "log"
        self.variables = {**os.environ, "LANDFALL_TOKEN": secrets.token_hex(16)}
        self.launchers = {}

    def boot(self, machines):
        for machine in machines:
            options = (f"--nodes {NODES} --min-nodes 24 --max-restarts 1 --checkpoint-dir saved "
                       f"--run-id losses --rendezvous 127.0.0.1:9310 --node-rank {machine}")
            with open(self.log, "a") as log:
                self.launchers[machine] = subprocess.Popen(
                    [BIN / "landfall", "run", *options.split(), "--", *MODEL, "--steps",
                     str(self.steps)], cwd=self.folder, env=self.variables,
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def signal(self, machines, number):
        for pid in [pid for each in machines for pid in family(self.launchers[each].pid)]:
            os.kill(pid, number)

    def time_until(self, pattern, change):
        seen, began = len(self.log.read_text()), time.monotonic()
        change()
        while not re.search(pattern, self.log.read_text()[seen:]):
            if time.monotonic() > began + 60:
                sys.exit(f"no '{pattern}' in:\n{self.log.read_text()}")
            time.sleep(0.01)
        return time.monotonic() - began

    def lose(self, machines):
        def restored_on(nodes):
            return f"(?is)on {nodes} ranks.*resum"

        stall = self.time_until(restored_on(NODES - len(machines)),
                                lambda: self.signal(machines, signal.SIGSTOP))
        self.signal(machines, signal.SIGKILL)
        time.sleep(3)
        asked = self.time_until("the job grows", lambda: self.boot(machines))
        grown = 0 if re.search(restored_on(NODES), self.log.read_text().split("grows")[-1]) \
            else self.time_until("(?i)resum", lambda: None)
        print(f"{len(machines)} lost: restored after {stall:.1f} s; stopped to grow {asked:.1f} s "
              f"after their return, and restored {grown:.1f} s later")
        time.sleep(2)


def main():
    steps = int(20 * undisturbed(500)["steps_per_second"])
    expected = undisturbed(steps)
    with tempfile.TemporaryDirectory() as folder:
        forecast = Forecast(Path(folder), steps)
        forecast.log.touch()
        try:
            forecast.time_until("  step ", lambda: forecast.boot(range(NODES)))
            forecast.lose([5])
            forecast.lose([0, 1, 2, 3])
            statuses = {each.wait(120) for each in forecast.launchers.values()}
        finally:
            running = [key for key, each in forecast.launchers.items() if each.poll() is None]
            forecast.signal(running, signal.SIGKILL)
        is_same = expected["field_hash"] in forecast.log.read_text()
    print(f"{expected['steps_per_second']:.0f} steps a second undisturbed; statuses {statuses}; "
          f"the field is {'the same' if is_same else 'WRONG'}")
    sys.exit(0 if is_same and statuses == {0} else 1)


if __name__ == "__main__":
    main()
