"""An engine serves only its own user, and `landfall status` believes only that user's engines."""

import ctypes
import os
import re
import socket
from pathlib import Path

from harness import PATIENCE, main
from test_status import StatusTest, status

NOBODY = 65534
CLONE_NEWNET = 0x40000000


def as_nobody(call, *arguments):
    os.seteuid(NOBODY)
    try:
        call(*arguments)
    finally:
        os.seteuid(0)


class OtherUser(StatusTest):
    def setUp(self):
        if os.geteuid() != 0 or ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
            self.skipTest("only root can act as another user")
        super().setUp()

    def test_an_engine_hangs_up_on_another_user(self):
        launcher = self.run_here("--nodes 1")
        [name] = re.findall(r"@(landfall-status-\S+)", Path("/proc/net/unix").read_text())
        with socket.socket(socket.AF_UNIX) as other, socket.socket(socket.AF_UNIX) as own:
            for each in (other, own):
                each.settimeout(PATIENCE)
            as_nobody(other.connect, "\0" + name)
            own.connect("\0" + name)
            self.assertEqual(other.recv(100), b"")
            self.assertNotEqual(own.recv(100), b"")
        self.stop(launcher)

    def test_the_command_ignores_another_users_engine(self):
        with socket.socket(socket.AF_UNIX) as other:
            other.bind(f"\0landfall-status-{0:016}-{0:016}")
            as_nobody(other.listen)
            self.assertIn("no job of this user", status().stderr)


if __name__ == "__main__":
    main()
