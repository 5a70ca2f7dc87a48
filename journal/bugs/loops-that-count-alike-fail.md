# After one start that timed out everywhere, loops with `seed=run+node` failed all their runs

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** Two machines looped with `--seed $((run + node))`, and both gave up on the first run. Every later run failed with
"may belong to another run". 0.4.0 ran them.

**Cause.** One machine now had the value that the other had left, and [that was doubt](note-puts-loops-out-of-step.md). Only hashes were
compared, so 1, 2 beside 2, 3 looked like a typing error and 2 beside 2, 3.

**Tried and failed.** Each mark got a level, a weighted sum of the value's numbers. Launchers that had begun equally many runs were in
step if each value that had passed between them had kept its distance. The loops then ran. But an independent tester (a model), part:
the launcher's fixes, let one machine skip member 1, with one timed-out start on each. Members 2 and 3 formed one job, with status 0.
A mistaken start with the number before a loop's first did the same. The change was undone before any release.

**Open.** Both cases give the launchers the same arguments in the same order, 1, 2 beside 2, 3, so no rule can run one and refuse the
other. The same holds for names from a rotated list. The error is clear, and names `setsid`.

**Test.** `known.loops-that-count-alike-fail`. `restart.runs.OwnValues` has the skipped member.

**Closed in 0.5.0.** Launchers compare [run ids](../run-ids.md), and no arguments. The test is `restart.run_ids.Loops`.
