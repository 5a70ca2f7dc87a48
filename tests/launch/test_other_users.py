"""What another user does in /dev/shm, or at a local port, ends no job."""

import os
import socket
import subprocess
import sys
from pathlib import Path

from harness import BIN, LaunchTest, main, wait_for

STRANGER = 65534
SHARED = Path("/dev/shm")
# Starts MPI's server as MPI_Init would. Its first attempt fails once the file `go` is there.
CALLER = """
import os, socket, sys, time
line = socket.create_connection(("127.0.0.1", int(os.environ["PMI_PORT"].split(":")[1])))
line.sendall(b"cmd=initack pmiid=0\\ncmd=finalize\\n")
print(line.makefile().read(), flush=True)
while not os.path.exists("go"):
    time.sleep(0.02)
sys.exit(os.environ["LANDFALL_RESTARTS"] == "0")
"""


class HiddenPrograms(LaunchTest):
    def test_are_gone_before_the_next_attempt(self):
        job = self.launch_unreadable(
            BIN / "saving_rank", "--nodes 2 --max-restarts 1 --grace 1s",
            "own=pid.$LANDFALL_RANK; [ -e $own ] && kill -0 $(cat $own) && echo beside; "
            "./model save=1 sleep=600@0#0 raise=9@1#0 & echo $! > $own; wait $!",
            "hidepid=2,gid=65533")
        self.assertNotIn("beside", self.succeeds(job))


class SharedPlaces(LaunchTest):
    def setUp(self):
        super().setUp()
        if os.geteuid() != 0:
            self.cannot_run("only root can become another user")
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", SHARED], check=True)

    def test_a_restart_needs_no_name_that_the_last_attempt_has_shown(self):
        job = self.launch("--max-restarts 1", sys.executable, "-c", CALLER)
        job.await_text("cmd=initack")
        folder, = SHARED.glob("landfall-mpi-*")
        taken = Path(f"{folder}.new")
        taken.mkdir()
        os.chown(taken, STRANGER, STRANGER)
        (self.folder / "go").touch()
        self.assertEqual(self.succeeds(job).count("cmd=initack"), 2, job.text)
        self.assertEqual(list(SHARED.iterdir()), [taken])

    def boot(self, node):
        return self.launch_node(node, "--nodes 2 --max-restarts 1 --startup-timeout 30s",
                                BIN / "saving_rank", "restore", "save=1#0", "await_error#0")

    def outlive_a_launcher(self):
        """Returns the names of the vote records."""
        first, second = self.boot(0), self.boot(1)
        second.await_text("saved 1")
        records = list(SHARED.glob("landfall-vote-*"))
        self.kill_launcher(second)
        for launcher in (self.boot(1), first):
            self.assertIn("restored 1 whole", self.succeeds(launcher))
        return records

    def test_a_vote_passes_on_beside_files_with_the_names_of_an_earlier_run(self):
        records = self.outlive_a_launcher()
        self.assertEqual(len(records), 2)
        for record in records:
            record.touch()
            os.chown(record, STRANGER, STRANGER)
        self.outlive_a_launcher()

    def test_only_a_rank_fails_the_job_where_mpi_cannot_be_served(self):
        subprocess.run(["mount", "-o", "remount,ro", SHARED], check=True)
        job = self.launch("", "sh", "-c", "echo $PMI_PORT; until [ -e go ]; do sleep 0.1; done")
        wait_for(lambda: job.text.endswith("\n"), "the port")
        os.seteuid(STRANGER)
        line = socket.socket()
        os.seteuid(0)
        with line:
            line.connect(("127.0.0.1", int(job.text.split(":")[1])))
            self.assertEqual(line.recv(1), b"")
        (self.folder / "go").touch()
        self.succeeds(job)
        job = self.launch("", sys.executable, "-c", CALLER)
        self.assertNotEqual(job.finish(), 0)
        self.assertRegex(job.text, "cannot serve MPI: .*Read-only")


if __name__ == "__main__":
    if os.geteuid() == 0 and "OWN_MOUNTS" not in os.environ:
        os.environ["OWN_MOUNTS"] = "1"
        os.execvp("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv])
    main()
