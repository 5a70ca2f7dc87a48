"""MPI's ranks get one name for their job, whichever launcher serves them."""

import re
import socket
import sys
import threading

from harness import LaunchTest, main

ASKS_FOR_NAMES = """
import os, socket
line = socket.create_connection(("127.0.0.1", int(os.environ["PMI_PORT"].split(":")[1])))
line.sendall(f"cmd=initack pmiid={os.environ['PMI_ID']}\\ncmd=get_my_kvsname\\n".encode())
answers = line.makefile()
name = next(answer for answer in answers if "kvsname" in answer)
line.sendall(b"cmd=finalize\\n")
answers.read()
os.write(1, f"namespace={os.environ['PMIX_NAMESPACE']} {name}".encode())
"""


def copy(source, target):
    try:
        while data := source.recv(65536):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def forward(listener, port):
    while True:
        caller = listener.accept()[0]
        try:
            host = socket.create_connection(("127.0.0.1", port))
        except ConnectionRefusedError:
            caller.close()
            continue
        for ends in ((caller, host), (host, caller)):
            threading.Thread(target=copy, args=ends, daemon=True).start()


class Names(LaunchTest):
    def test_differ_between_jobs_with_one_run_id(self):
        for options in ("--nodes 1", "--nodes 1 --max-restarts 1"):
            names = {self.succeeds(self.launch_node(0, options, "printenv", "PMIX_NAMESPACE"))
                     for _ in range(2)}
            self.assertEqual(len(names), 2, names)

    def test_are_the_same_behind_a_forwarded_port(self):
        listener = socket.create_server(("127.0.0.1", self.port + 9))
        threading.Thread(target=forward, args=(listener, self.port), daemon=True).start()
        line = ("--nodes 2 --ranks-per-node 2", sys.executable, "-c", ASKS_FOR_NAMES)
        first = self.launch_node(0, *line)
        self.port += 9
        text = self.succeeds(self.launch_node(1, *line)) + self.succeeds(first)
        for kind in ("kvsname", "namespace"):
            with self.subTest(kind):
                names = re.findall(kind + r"=(\S+)", text)
                self.assertEqual(names, [names[0]] * 4)


if __name__ == "__main__":
    main()
