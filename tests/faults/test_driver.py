"""The driver tells a slow job from one that hangs."""

import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from driver.job import Job, Setup


class Ending(unittest.TestCase):
    """A job of two ranks that would end after 100 s, on a clock of the test's own."""

    def setUp(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.job = Job(Setup(nodes=2, ranks_per_node=1, seed=0), folder, folder)
        self.job.is_finishing = True
        self.now = 0.0
        self.hangs_at = [100, 100]
        self.sleep(0)
        self.enterContext(mock.patch("time.sleep", lambda _: self.sleep(1)))
        for clock in "time.time", "time.monotonic":
            self.enterContext(mock.patch(clock, lambda: self.now))

    def sleep(self, seconds: float) -> None:
        self.now += seconds
        for rank, hang in enumerate(self.hangs_at):
            path = self.job.logs / f"{rank}.calls"
            path.touch()
            os.utime(path, (0, min(self.now, hang)))

    def expect(self, ends: bool, at: float) -> None:
        self.assertEqual(self.job.await_end(lambda: self.now >= 100, 25), ends)
        self.assertAlmostEqual(self.now, at, delta=1)

    def test_a_job_whose_ranks_all_go_on_is_awaited(self) -> None:
        self.expect(True, at=100)

    def test_but_not_without_end(self) -> None:
        self.hangs_at = [1000, 1000]
        self.assertFalse(self.job.await_end(lambda: self.now >= 1000, 25))
        self.assertAlmostEqual(self.now, 240, delta=1)

    def test_one_rank_that_stands_still_is_a_hang(self) -> None:
        self.hangs_at[1] = 30
        self.expect(False, at=55)

    def test_a_failed_job_gets_no_more_time(self) -> None:
        (self.job.logs / "0.events").write_text('{"event": "error"}')
        self.expect(False, at=25)

    def test_nor_does_one_that_was_not_asked_to_finish(self) -> None:
        self.job.is_finishing = False
        self.expect(False, at=25)


if __name__ == "__main__":
    unittest.main()
