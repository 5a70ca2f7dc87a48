"""Starts launchers for the tests, and checks that each leaves no process behind."""

import contextlib
import ctypes
import errno
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import uuid
from pathlib import Path

BIN = Path(os.environ["PROGRAM_DIR"])
LANDFALL = str(BIN / "landfall")
GATHER = str(BIN / "gather_rank")
STEPPER = str(BIN / "stepping_rank")
PATIENCE = 60  # Seconds. Only a hang takes this long.
STOPPED = 75
FINISHED_BEFORE = 73
SKIPPED = 77
PORTS_OF_A_TEST = 32
NOTE_FOLDERS = ("/dev/shm", "/var/tmp")
# Most tests have no folder, and many give each launcher its own steps.
LAUNCHERS_BY_HAND = {"LANDFALL_NO_CHECKPOINT_DIR": "on", "LANDFALL_DIFFERENT_COMMANDS": "on"}
JITTER = {"LANDFALL_NETWORK": "jitter"}  # As in tests/environment.cmake.


def wait_for(condition, what):
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"timed out waiting for {what}")
        time.sleep(0.02)


def reserve_ports():
    """The first of a run of ports below the ephemeral range, and a socket that keeps other tests
    from them while it is open. Launchers that restart, and engines, take several in a row."""
    while True:
        first = random.SystemRandom().randrange(10000, 32000, PORTS_OF_A_TEST)
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0landfall-test-ports-{first}")
            for port in range(first, first + PORTS_OF_A_TEST):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=kind) as probe:
                        probe.bind(("", port))
            return first, claim
        except OSError as error:
            claim.close()
            if error.errno != errno.EADDRINUSE:
                raise


def environment_of(pid):
    try:
        entries = Path(f"/proc/{pid}/environ").read_text(errors="replace").split("\0")
    except OSError:
        return {}
    return dict(entry.split("=", 1) for entry in entries if "=" in entry)


def status_of(pid, field):
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except OSError:
        return ""
    return next(line.split()[1] for line in lines if line.startswith(field + ":"))


def is_stopped(pid):
    """A shell whose child was stopped before exec waits in vfork, and never shows as stopped."""
    if status_of(pid, "State") == "D":
        return any(status_of(each, "PPid") == str(pid) and status_of(each, "State") == "T"
                   and status_of(each, "Name") == status_of(pid, "Name")
                   for each in os.listdir("/proc") if each.isdigit())
    return status_of(pid, "State") == "T"


class Started:
    """A command whose standard output and error go to one file."""

    def __init__(self, command, log, **options):
        self.log = log
        self.is_awaited = False
        options.setdefault("stdin", subprocess.DEVNULL)
        with open(log, "ab") as output:
            self.process = subprocess.Popen([str(word) for word in command], stdout=output,
                                            stderr=output, start_new_session=True, **options)

    @property
    def text(self):
        return self.log.read_text(errors="replace")

    def await_text(self, text, times=1):
        wait_for(lambda: self.text.count(text) >= times or self.process.poll() is not None, text)
        assert self.text.count(text) >= times, f"no {times} of '{text}' in:\n{self.text}"

    def finish(self):
        self.is_awaited = True
        return self.process.wait(PATIENCE)


class LaunchTest(unittest.TestCase):
    job_name = "sea"  # Of each job that is given no other.

    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.mark = uuid.uuid4().hex
        self.started = []
        self.port, claim = reserve_ports()
        self.addCleanup(claim.close)
        # Tests reuse run ids, and an earlier one may have had its launchers killed on these ports.
        self.remove_notes()
        self.addCleanup(self.remove_notes)

    def notes(self, port, folder, node="*"):
        """What launchers leave there for their successors."""
        return sorted(Path(folder).glob(f"landfall-*-{os.geteuid()}-{port}-{node}-*"))

    def remove_notes(self):
        for folder in NOTE_FOLDERS:
            for note in self.notes("*", folder):
                with contextlib.suppress(OSError, ValueError):
                    if 0 <= int(note.name.split("-")[3]) - self.port < PORTS_OF_A_TEST:
                        note.unlink()

    def tearDown(self):
        left = {pid: status_of(pid, "Name") for pid in self.processes()}
        for pid in left:
            os.kill(pid, signal.SIGKILL)
        for started in self.started:
            started.process.wait()
        self.assertEqual(left, {}, "processes were left behind")
        # Otherwise the check above would race with their end, and fail only now and then.
        self.assertEqual([started.process.args for started in self.started
                          if not started.is_awaited], [], "the test did not wait for these")

    def cannot_run(self, reason):
        """Skips the test, except in CI, where nobody would notice."""
        if os.environ.get("CI") == "true":
            self.fail(reason)
        self.skipTest(reason)

    @contextlib.contextmanager
    def unkillable(self, pid):
        """Stands in for a process that is stuck in the kernel: a tracee stops at each signal, and
        its parent cannot reap it before its tracer has."""
        ptrace_seize = 0x4206
        if ctypes.CDLL(None).ptrace(ptrace_seize, pid, None, None) != 0:
            self.cannot_run("ptrace is not allowed")
        try:
            yield
        finally:
            os.kill(pid, signal.SIGKILL)
            while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
                continue

    def processes(self, name=None, **variables):
        """This test's live processes, by name and by LANDFALL_* variables."""
        wanted = {"LANDFALL_" + key.upper(): str(value) for key, value in variables.items()}
        wanted["LAUNCH_TEST"] = self.mark
        pids = [int(entry) for entry in os.listdir("/proc") if entry.isdigit()]
        return [pid for pid in pids if wanted.items() <= environment_of(pid).items()
                and name in (None, status_of(pid, "Name"))]

    def vote_records(self):
        """The files in which this test's live launchers keep their votes."""
        files = (link.resolve() for pid in self.processes("landfall-keeper")
                 for link in Path(f"/proc/{pid}/fd").iterdir())
        return [file for file in files if file.name.startswith("landfall-vote-")]

    def start(self, *command, env=None, **options):
        env = {**LAUNCHERS_BY_HAND, **JITTER, **(env or {})}
        inherited = {key: value for key, value in os.environ.items()
                     if not key.startswith(("LANDFALL_", "SLURM_", "PMI"))}
        log = self.folder / f"log{len(self.started)}"
        environment = {**inherited, "LAUNCH_TEST": self.mark, "LAUNCH_LOG": str(log),
                       "LANDFALL_RUN_ID": "test", "LANDFALL_JOB": self.job_name, **(env or {})}
        self.started.append(Started(command, log, env=environment, cwd=self.folder, **options))
        return self.started[-1]

    def launch(self, options, *command, **keywords):
        return self.start(LANDFALL, "run", *options.split(), "--", *command, **keywords)

    def launch_node(self, node, options, *command, token="open sesame", **keywords):
        meeting = f"--node-rank {node} --rendezvous 127.0.0.1:{self.port}"
        return self.launch(f"{options} {meeting}", *command, env={"LANDFALL_TOKEN": token},
                           **keywords)

    def launch_unreadable(self, program, options, script, proc_options="rw"):
        """Runs `script` with a copy of the program as ./model, which it may only execute."""
        if os.geteuid() != 0:
            self.cannot_run("only root can give a file away")
        model = shutil.copy(program, self.folder / "model")
        os.chown(model, 65534, 65534)
        os.chmod(model, 0o711)
        return self.start("unshare", "--mount", "--pid", "--fork", "sh", "-ec",
                          f'mount -t proc -o {proc_options} proc /proc; "$@"', "sh",
                          "setpriv", "--bounding-set=-all", "--inh-caps=-all",
                          LANDFALL, "run", *options.split(), "--", "sh", "-c", script)

    def kill_launcher(self, started):
        """Kills it alone, and waits until all that it had started has ended by itself."""
        started.process.kill()
        started.finish()
        wait_for(lambda: all(environment_of(pid).get("LAUNCH_LOG") != str(started.log)
                             for pid in self.processes()), "the end of a killed launcher's node")

    def await_end_of_all(self):
        wait_for(lambda: not self.processes(), "the end of all processes")
        for started in self.started:
            started.finish()

    def succeeds(self, started):
        """Checks that the run has finished, or has stopped if its ranks have that step."""
        line = " ".join(started.process.args)
        stops = line.startswith(f"{LANDFALL} run ") and re.search(r" unfinished(@\d)?(\s|$)", line)
        self.assertEqual(started.finish(), STOPPED if stops else 0, started.text)
        return started.text

    def stops(self, started, number):
        """Checks that all ranks have answered this signal by exiting with 0."""
        self.fails(started, "told to end before they had finished", status=128 + number)
        return started.text

    def fails(self, started, *causes, status=None):
        """Checks for one line from the launcher, which names all the causes."""
        self.assertNotEqual(started.finish(), 0, started.text)
        summaries = [line for line in started.text.splitlines()
                     if line.startswith("landfall: job failed")] or started.text.splitlines()
        self.assertEqual(len(summaries), 1, started.text)
        for cause in causes:
            self.assertIn(cause, summaries[0])
        if status is not None:
            self.assertEqual(started.finish(), status, started.text)


def main():
    result = unittest.main(exit=False, verbosity=2).result
    if not result.wasSuccessful():
        sys.exit(1)
    sys.exit(SKIPPED if result.skipped else 0)  # Even one, so that CTest lists it.
