"""What launchers hold of a checkpoint, and hand on, fits their memory and their links."""

import contextlib
import os
import re
import struct
import subprocess
import time
from pathlib import Path

from harness import BIN, wait_for
from machines import main_in_a_sandbox
from test_shutdowns import ShutdownsTest

WORDS = 350_000
PIECE = 8 * WORDS


class RoomTest(ShutdownsTest):
    def held(self, machine, name="memfd:(?!.*board)"):
        """The bytes in each memory file of that launcher, by inode."""
        keeper, = self.processes("landfall-keeper", machine=machine)
        files = {}
        for path in Path(f"/proc/{keeper}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if re.search(name, os.readlink(path)):
                    status = path.stat()
                    files[status.st_ino] = status.st_blocks * 512
        return files


class BusyHeirs(RoomTest):
    NODES, SPARES = 4, 0

    def test_count_the_memory_that_their_ranks_are_about_to_free(self):
        memory = self.folder / "meminfo"
        plenty = Path("/proc/meminfo").read_text()
        memory.write_text(plenty)
        subprocess.run(["mount", "--bind", memory, "/proc/meminfo"], check=True)
        line = ("--max-restarts 2 --grace 1min", BIN / "saving_rank", f"resize={WORDS}", "restore",
                "save=1#0", "await_file=free@0", "await_file=free@3", "await_error#0")
        for machine in range(self.NODES):
            self.boot(machine, *line)
        self.await_text("saved 1", self.NODES)
        with open(memory, "r+b", buffering=0) as file:  # A reader must never find it empty.
            none = re.sub(r"(?<=MemAvailable:) *\d+", lambda old: "1".rjust(len(old[0])), plenty)
            os.pwrite(file.fileno(), none.encode(), 0)
            self.tell_to_end(1, 2)
            wait_for(lambda: len(self.processes("saving_rank")) <= 2, "the leavers' ranks' end")
            time.sleep(2)  # For the heirs to be asked.
            os.pwrite(file.fileno(), plenty.encode(), 0)
        (self.folder / "free").touch()
        self.await_exits(1, 2)
        for machine in (1, 2):
            self.boot(machine, *line)
        self.all_restore()


class SoleHeirs(RoomTest):
    NODES, SPARES = 3, 1

    def test_get_one_copy_of_each_piece_through_slow_links(self):
        self.start_job(words=WORDS)
        members = range(self.NODES)
        for machine in members:
            self.throttle(machine, "4mbit")
        self.tell_to_end(*members)
        self.await_exits(*members)
        self.assertEqual(self.text.count("has taken over"), self.NODES, self.text)
        wait_for(lambda: sum(self.held(3).values()) < 3.5 * PIECE, "second copies to be freed")
        for machine in members:
            self.throttle(machine, "10gbit")
            self.boot(machine, *self.line)
        self.await_text("restored 1 whole", self.NODES)
        wait_for(lambda: sum(self.held(3).values()) < 2.5 * PIECE, "what it passed on to be freed")
        self.all_restore()


class BurdenedHeirs(RoomTest):
    NODES, SPARES = 4, 1

    def shut_down_and_return(self, *machines):
        """Returns once the next ranks have started. They have yet to restore."""
        self.line = ("--max-restarts 2", BIN / "saving_rank", f"resize={WORDS}", "say=begun#1",
                     "await_file=on#1", "restore", "save=1#0", "await_error#0", "await_file=go")
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, *self.line)
        self.await_text("saved 1", self.NODES)
        self.tell_to_end(*machines)
        self.await_exits(*machines)
        for heir in self.launchers:  # Ranks that did not wait would start long before it is done.
            self.throttle(heir, "100mbit")
        # No launcher is left over, so all are members.
        for machine in machines[:self.NODES - len(self.launchers)]:
            self.boot(machine, *self.line)
        self.await_text("begun", self.NODES)
        for machine in self.launchers:
            self.assertLess(sum(self.inherited(machine)), 2.5 * PIECE, f"launcher {machine}")

    def inherited(self, machine):
        return self.held(machine, "memfd:landfall-inherited").values()

    def test_hand_back_all_but_their_share_before_ranks_start(self):
        self.shut_down_and_return(0, 1, 2, 3)
        (self.folder / "on").touch()
        self.all_restore()

    def test_leave_no_piece_with_one_other_launcher_alone(self):
        self.shut_down_and_return(0, 1, 2, 3)
        # The heir keeps two pieces, and each of the other two is with both of its holders.
        total = sum(size for machine in self.launchers for size in self.inherited(machine))
        self.assertEqual(round(total / PIECE), 6)
        self.kill(1)
        self.boot(1, *self.line)
        (self.folder / "on").touch()
        self.all_restore()


class BurdenedFollowers(RoomTest):
    NODES, SPARES = 7, 0
    shut_down_and_return = BurdenedHeirs.shut_down_and_return
    inherited = BurdenedHeirs.inherited

    def test_hand_back_to_other_followers(self):
        self.shut_down_and_return(0, 1, 2, 3, 4, 5)
        self.assertEqual(sum(self.inherited(6)), 0)
        (self.folder / "on").touch()
        self.all_restore()


class SmallerJobs(RoomTest):
    NODES, SPARES = 4, 1
    inherited = BurdenedHeirs.inherited

    def test_get_their_pieces_back_too(self):
        line = ("--max-restarts 2 --min-nodes 3", "sh", "-c",
                "echo begun; until [ $LANDFALL_RESTARTS = 0 -o -e on ]; do sleep 0.02; done; "
                f"exec {BIN}/grid_rank restore save=1#0 await_file=never#0")
        for machine in range(self.NODES + self.SPARES):
            self.boot(machine, *line)
        self.await_text("saved 1", self.NODES)
        self.tell_to_end(0, 1, 2, 3)
        self.await_exits(0, 1, 2, 3)
        before = sum(self.inherited(4))
        for machine in (0, 1):
            self.boot(machine, *line)
        self.await_text("begun", self.NODES + 3)
        self.assertLess(sum(self.inherited(4)), 0.75 * before)
        (self.folder / "on").touch()
        for launcher in self.launchers.values():
            self.succeeds(launcher)
        self.assertEqual(self.text.count("restored 1 whole"), 3, self.text)


class DamagedHeirs(RoomTest):
    NODES, SPARES = 2, 0

    def damage(self, machine, rank):
        """Changes the first word of that launcher's copy of the rank's piece."""
        keeper, = self.processes("landfall-keeper", machine=machine)
        start = struct.pack("<1000Q", *(2 << 48 | rank + 1 << 32 | at for at in range(1000)))
        changes = 0
        for path in Path(f"/proc/{keeper}/fd").iterdir():
            with contextlib.suppress(OSError):  # As at the end of the file's data.
                if not re.search("memfd:(?!.*board)", os.readlink(path)):
                    continue
                with open(path, "r+b", buffering=0) as file:
                    end = 0
                    while True:
                        begin = file.seek(end, os.SEEK_DATA)
                        end = file.seek(begin, os.SEEK_HOLE)
                        data = os.pread(file.fileno(), end - begin, begin)
                        for found in re.finditer(re.escape(start), data):
                            changes += os.pwrite(file.fileno(), b"x", begin + found.start())
        self.assertGreater(changes, 0)

    def test_take_the_leavers_copy_in_place_of_their_own(self):
        self.start_job(words=WORDS)
        self.damage(0, rank=1)
        self.tell_to_end(1)
        self.await_exits(1)
        self.boot(1, *self.line)
        self.all_restore()


class DamagedLeavers(RoomTest):
    NODES, SPARES = 2, 1
    damage = DamagedHeirs.damage

    def test_do_not_keep_the_other_copy_from_their_heir(self):
        self.start_job(words=WORDS)
        for machine in 0, 1:
            self.damage(machine, rank=1 - machine)
        self.tell_to_end(0, 1)
        self.await_exits(0, 1)
        for machine in 0, 1:
            self.boot(machine, *self.line)
        self.await_text("restored 1 whole", self.NODES)
        for machine in list(self.launchers):  # One may not have met the job, and would wait for it.
            self.kill(machine)


class Survivors(RoomTest):
    NODES, SPARES = 4, 1

    def test_free_the_copies_that_a_restore_has_put_elsewhere(self):
        self.start_job(words=WORDS)
        rest = (0, 2, 3)
        old = {file for machine in rest for file in self.held(machine)}
        self.kill(1)
        self.await_text("restored 1 whole", self.NODES)
        # The spare has another place in the ring, so only two pieces stay where they lie.
        wait_for(lambda: sum(size for machine in rest for file, size in self.held(machine).items()
                             if file in old) < 2.5 * PIECE, "old copies to be freed")
        self.all_restore()


if __name__ == "__main__":
    main_in_a_sandbox()
