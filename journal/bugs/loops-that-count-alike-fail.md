# After one start that timed out everywhere, loops with `seed=run+node` failed all their runs

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** Two machines looped with `--seed $((run + node))`, and both gave up on the first run. Every later run failed with
"may belong to another run". 0.4.0 ran them.

**Cause.** One machine now had the value that the other had left, and [that was doubt](note-puts-loops-out-of-step.md). Only hashes were
compared, so 1, 2 beside 2, 3 looked like a typing error and 2 beside 2, 3.

**Fix.** A mark also has a level, a sum in which each number of the value has its own weight. Launchers that have begun equally many
runs are in step if each value that has passed between them has kept its distance in all those runs, and no run was interrupted on one
side alone.

**Cost.** A mistaken start that times out, with just the value before the loop's first, now hides that its machine is a run behind.

**Left.** Values that pass between machines and are no whole numbers in equal steps, such as names from a rotated list, are still doubt
after such a start: a, b beside b, c is what a typing error shows too, and there the job would be wrong. The error is clear, and
names `setsid`.

**Test.** `restart.runs.OwnValues`, `launch.Trail.TakesLoopsThatCountAlikeToBeInStep`.
