"""Finding out why steps are slow."""

import json
import subprocess

from harness import BIN, LANDFALL, LaunchTest, main

PERIOD = 10_000  # Microseconds, like all times in a timeline.


def write_timeline(path, ranks, entry, clock=0, cpu=lambda rank: 5000, steps=20, **arguments):
    """Steps of ranks that sit two to a node. `entry` says how late a rank is in a step."""
    events = [{"ph": "M", "name": "thread_name", "pid": 1 + rank // 2, "tid": rank,
               "args": {"name": f"rank {rank}"}} for rank in ranks]
    for step in range(1, steps + 1):
        for rank in ranks:
            start = clock + step * PERIOD + entry(rank, step)
            ready = clock + step * PERIOD + 4000 - start
            for phase, at, length in [("ready", start, ready), ("commit", start + ready, 1000)]:
                events.append({"ph": "X", "name": f"alltoall {phase}", "pid": 1 + rank // 2,
                               "tid": rank, "ts": at, "dur": length,
                               "args": {"context": "1", "step": step, "cpu_us": cpu(rank),
                                        **arguments}})
    path.write_text("[" + ",\n".join(map(json.dumps, events)))
    return path


def summary(*files):
    return subprocess.run([LANDFALL, "summary", *files], capture_output=True, text=True)


def findings(text):
    return [line for line in text.splitlines() if line.startswith("Slow: ")]


class Summary(LaunchTest):
    def summarize(self, *files):
        run = summary(*files)
        self.assertEqual(run.returncode, 0, run.stderr)
        return run.stdout

    def test_a_late_rank_is_found_whatever_the_machines_clocks_say(self):
        def entry(rank, step):
            return 3000 if rank == 1 and step > 5 else 1000 if rank == 2 else 0

        text = self.summarize(write_timeline(self.folder / "a", [0, 1], entry),
                              write_timeline(self.folder / "b", [2, 3], entry, clock=7_000_000))
        self.assertIn("4 ranks on 2 nodes, 20 steps in 195.000 ms", text)
        self.assertRegex(text, r"outside steps +57\.1%")
        self.assertRegex(text, r"alltoall +42\.9% +20 +3\.188 ms +0\.000 ms +1\.000 ms")
        self.assertRegex(text, r"rank 2 \(node 1\) +5 of 20 +1\.000 ms +5\.000 ms")
        self.assertRegex(text, r"\n  node 0 +15 of 20 +2\.000 ms +30\.000 ms")
        self.assertEqual(findings(text), ["Slow: rank 1 (node 0) came last in 15 of 20 steps, "
                                          "and kept all others waiting for 30.000 ms."])

    def test_a_rank_is_found_whose_long_delays_are_the_fewer(self):
        def entry(rank, step):
            return 0 if rank != 1 else 3000 if step % 3 == 0 else 1

        text = self.summarize(write_timeline(self.folder / "a", range(4), entry))
        self.assertEqual(findings(text), ["Slow: rank 1 (node 0) came last in 20 of 20 steps, "
                                          "and kept all others waiting for 18.014 ms."])

    def test_a_node_whose_ranks_take_turns_is_found(self):
        def entry(rank, step):
            return 0 if rank < 2 else 3000 + (rank + step) % 2

        text = self.summarize(write_timeline(self.folder / "a", range(4), entry))
        self.assertEqual([line.split(" came")[0] for line in findings(text)], ["Slow: node 1"])

    def test_nobody_is_blamed_for_taking_turns_or_for_a_hair(self):
        for entry in (lambda rank, step: 3000 * (step % 4 == rank), lambda rank, step: rank):
            text = self.summarize(write_timeline(self.folder / "a", range(4), entry))
            self.assertIn("No rank or node stands out", text)

    def test_neither_of_two_equals_is_blamed_for_a_small_majority(self):
        for steps, late in [(20, 13), (1000, 560)]:
            file = write_timeline(self.folder / "a", [0, 1],
                                  lambda rank, step: 3000 * (rank == (step <= late)), steps=steps)
            self.assertEqual(findings(self.summarize(file)), [])

    def test_clocks_are_aligned_though_the_first_file_is_empty(self):
        def entry(rank, step):
            return 3000 * (rank == 2)

        text = self.summarize(write_timeline(self.folder / "a", [], entry),
                              write_timeline(self.folder / "b", [2], entry),
                              write_timeline(self.folder / "c", [4], entry, clock=50_000))
        self.assertEqual([line.split(" came")[0] for line in findings(text)],
                         ["Slow: rank 2 (node 1)"])
        self.assertIn("no steps of ranks 0-1,3", text)

    def test_work_between_start_and_wait_is_no_difference_of_clocks(self):
        def write(rank):
            """Rank 1 enters 3 ms late, and looks at each result only 4 ms after it is there."""
            where = {"pid": 1 + rank, "tid": rank}
            events = [{"ph": "M", "name": "thread_name", **where, "args": {"name": f"rank {rank}"}},
                      {"ph": "X", "name": "join commit", **where, "ts": 0, "dur": 100,
                       "args": {"step": 1, "wait_us": 100}}]
            events += [{"ph": "X", "name": "alltoall commit", **where,
                        "ts": step * PERIOD + 3000 * rank, "dur": 4000 + 1000 * rank,
                        "args": {"step": step, "wait_us": 1 if rank else 3000}}
                       for step in range(1, 21)]
            path = self.folder / str(rank)
            path.write_text(json.dumps(events))
            return path

        self.assertRegex(self.summarize(write(0), write(1)), "Slow: rank 1 .* came last in 20 of")

    def test_a_late_rank_costs_only_the_time_for_which_the_others_were_blocked(self):
        def blame(wait_us):
            return findings(self.summarize(write_timeline(
                self.folder / "a", [0, 1], lambda rank, step: 3000 * rank, wait_us=wait_us)))

        self.assertEqual(blame(10), [])
        self.assertRegex(blame(1000)[0], "rank 1 .* waiting for 20.000 ms")

    def test_more_cpu_time_is_found_in_a_rank_that_is_not_late(self):
        file = write_timeline(self.folder / "a", range(4), lambda rank, step: 0,
                              cpu=lambda rank: 6000 if rank == 3 else 5000 + rank // 2 * 100)
        self.assertEqual(findings(self.summarize(file)),
                         ["Slow: rank 3 (node 1) computed 20% longer than the median rank."])

    def test_a_rank_that_waits_in_mpi_for_a_slow_card_is_not_blamed(self):
        file = write_timeline(self.folder / "a", range(6), lambda rank, step: 3000 * (rank == 4),
                              cpu=lambda rank: 8000 if rank == 4 else 5000)
        self.assertEqual([line[:12] for line in findings(self.summarize(file))],
                         2 * ["Slow: rank 4"])
        with file.open("a") as end:
            for node in range(3):
                links = [{"rail": 0, "to": to, "peers": 2 if to < 0 else 1, "sent": 1e6,
                          "received": 1e6, "wait": 0.02 if node == 1 else 1e-4, "loss": 0,
                          "speed": 1} for to in range(-1, 3) if to != node]
                end.write(",\n" + json.dumps({"ph": "M", "name": "links", "pid": 1 + node, "args": {
                    "host": f"h{node}", "cards": ["e0"], "may_wait_elsewhere": True,
                    "links": links}}))
        self.assertEqual(findings(self.summarize(file)),
                         ["Slow: card e0 of node 1 on h1: what it sends waits 20.000 ms in queues, "
                          "against 0.100 ms elsewhere."])

    def test_a_file_may_be_closed_or_cut_anywhere(self):
        file = write_timeline(self.folder / "a", [0, 1], lambda rank, step: 0)
        whole = file.read_text()
        for text in [whole + "]\n", *(whole[:-cut] for cut in range(1, 130, 7))]:
            file.write_text(text)
            self.assertIn("2 ranks on 1 node, 20 steps", self.summarize(file))

    def test_half_an_event_spoils_no_other(self):
        file = write_timeline(self.folder / "a", [0, 1], lambda rank, step: 0)
        events = file.read_text().split(",\n")
        whole = self.summarize(file)
        for length in range(1, len(events[5]), 5):
            file.write_text(",\n".join([*events[:5], events[5][:length], *events[5:]]))
            self.assertEqual(self.summarize(file), whole)

    def test_bad_files_are_named(self):
        good = write_timeline(self.folder / "good", [0, 1], lambda rank, step: 0)
        bad = self.folder / "bad"
        for text in ["", "hello", '[{"name": 1}]', "[{}]", "[oops, more]", good.read_text()]:
            bad.write_text(text)
            run = summary(good, bad)
            self.assertEqual(run.returncode, 2, text)
            self.assertIn(f"cannot read the timeline {bad}", run.stderr)
        self.assertIn("No such file", summary(self.folder / "none").stderr)
        self.assertIn("folder", summary(self.folder).stderr)
        bad.write_text("[]")
        self.assertIn("no steps", summary(bad).stderr)


class Brinewave(LaunchTest):
    def test_a_slow_rank_is_named_by_the_closing_lines_and_by_the_summary(self):
        slow = ["env", f"LD_PRELOAD={BIN.parent / 'lib' / 'libslow_rank.so'}", "SLOW_RANK=2",
                "SLOW_PERCENT=2000"]
        model = [BIN / "brinewave", "--block", "64KiB", "--steps", 30, "--no-picture"]
        launchers = [self.launch_node(node, f"--nodes 2 --ranks-per-node 2 --timeline t{node}",
                                      *slow, *model) for node in range(2)]
        texts = [self.succeeds(launcher) for launcher in launchers]
        self.assertRegex(texts[0], r"Late +rank 2 on node 1 came last in \d+ of 30 steps, by \d")
        text = summary(self.folder / "t0", self.folder / "t1").stdout
        self.assertRegex(text, r"Ranks that came last\n.*\n +rank 2 \(node 1\)")
        self.assertRegex(text, r"Slow: rank 2 \(node 1\)")


if __name__ == "__main__":
    main()
