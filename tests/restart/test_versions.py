"""Parts of different versions refuse each other. The other version is played by the test."""

import os
import shutil
import socket
import sys

from harness import BIN, LANDFALL, LaunchTest, main

SAVER = str(BIN / "saving_rank")
# Sends the launcher one request, whose fields are the arguments, and exits as if all were well.
REQUEST = """
import os, struct, sys
link = int(os.environ["LANDFALL_LAUNCHER"].split(",")[0])
os.write(link, b"".join(struct.pack("<I", len(each)) + each.encode() for each in sys.argv[1:]))
"""


class Versions(LaunchTest):
    def setUp(self):
        super().setUp()
        self.version = self.succeeds(self.start(LANDFALL, "--version")).split()[1]

    def test_a_launcher_refuses_another_library(self):
        for fields, cause in (("gather 0 bytes", "rank 0 (node 0) has version 0.4.0 or earlier"),
                              ("gather 0 bytes 9.1.0", "has version 9.1.0"),
                              ("stored 0 1 200", "unknown to version")):
            for options in ("", "--max-restarts 1"):
                with self.subTest(f"{fields} {options}"):
                    job = self.launch(options, sys.executable, "-c", REQUEST, *fields.split())
                    self.fails(job, cause, self.version)

    def test_a_library_refuses_an_older_launcher(self):
        line, other_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        other_end.close()
        with line, open(os.memfd_create("board"), "rb") as board:
            fds = [line.fileno(), board.fileno()]
            link = ",".join(map(str, fds + [os.fstat(fd).st_ino for fd in fds]))
            job = self.start(SAVER, pass_fds=fds, env={
                "LANDFALL_LAUNCHER": link, "LANDFALL_RANK": "0", "LANDFALL_SIZE": "1"})
        self.fails(job, "`landfall run` has version 0.4.0 or earlier", self.version)

    def test_a_rank_refuses_an_older_rank(self):
        job = self.start(SAVER, "meet_old_rank")
        self.assertEqual(job.finish(), 1)
        self.assertIn("startup: rank 1 has version 0.4.0 or earlier of Landfall, but rank 0 has "
                      + self.version, job.text)

    def test_a_library_names_an_engine_that_refuses_it(self):
        for library in (BIN.parent / "lib").glob("liblandfall.so.?"):
            shutil.copy(library, self.folder)
        engine = self.folder / "landfall" / "landfall-engine"
        engine.parent.mkdir()
        engine.write_text("#!/bin/sh\nexit 2\n")
        engine.chmod(0o755)
        job = self.start(SAVER, env={"LD_LIBRARY_PATH": str(self.folder)})
        self.fails(job, "landfall-engine is of another version", self.version)

    def test_launchers_compare_their_versions_with_their_layouts(self):
        for job in [self.launch_node(node, f"--nodes {node + 2}", "true") for node in (0, 1)]:
            self.fails(job, f"node 1 has version {self.version} with --nodes 3")


if __name__ == "__main__":
    main()
