# Going on with fewer nodes

**Problem.** Without a spare, the loss of one machine ended the job. With [named arrays](named-arrays.md) any number of ranks can restore, so the launchers need only agree on a smaller plan.

## Why it is safe

[Votes](votes.md) keep two attempts apart, and they never depended on how many members a plan has. A job of N nodes, K spares and at least M is, for every argument by counting, a job of M nodes and N + K − M spares. So:

| Rule | Now |
|---|---|
| Spares are fewer than nodes. | 2M > N + K. A smaller M would be safe, but could never gather the votes. |
| Under the operator's word, K + 1 members must remember the job. | N + K − M + 1 |
| Of two members, one may cast the other's vote, so an inherited vote needs a witness. | That holds for every plan of a job with M = 2, since its last attempt may have been a pair. |

A checkpoint records how many nodes made it. A smaller layout is a prefix of the full one, so a piece's rank names the same node at every size, and the ledger needed no change.
A restore on another size makes new pieces, which are no copy of the old. Holders of the two never make up for each other.

## Choices

| Question | Chosen | Against |
|---|---|---|
| Wait for a lost machine? | No, but 3 s after a cut that left too few, as for spares. | A wait costs all nodes, and a growth only a short stop. |
| How to grow? | By the stop of [a move](handing-on.md), asked for by node 0. | A second way to end an attempt. |
| Shrink to avoid a machine with two faults? | Only if it fails again before any new checkpoint, or has spoiled a growth. | In a long run every machine collects two faults, and the job would wither. |
| A spare that is invited and then left out of the plan | Is barred, like a broken one. | The job would stop for it at every checkpoint. |
| Do heirs hand pieces back to a job of another size? | No. | The pieces' old homes mean nothing there. An heir of many nodes so needs the memory to send all their cells. |
| Brinewave's uneven tiles | Padding. | Two uneven plans. The slowest rank has the same work either way. |

## Evidence

`simulate-restarts --min-nodes` runs every theme with the smallest M. Its judge is the same, and also fails an attempt that is too small, and a calm job that leaves a returned machine unused for 10 s.
The split of the agreement came first, and changed no schedule: 3,010 of eight kinds gave the same counts of faults, attempts and finished jobs before and after.

`tests/restart/time_losses.py` ran once, with 32 nodes of one rank on three shared cores. Brinewave ended with the undisturbed field.

| Fall silent | Restored on the rest after | Stopped to grow, after their return | Restored again after |
|---|--:|--:|--:|
| One machine | 7.3 s | 2.3 s | 0.4 s |
| Four, with node 0 | 7.7 s | 3.3 s | 0.4 s |

By arithmetic, one such loss in two minutes leaves about 93% of the time, less the repeated steps and the checkpoints. That schedule itself has not been run.

## What remains

- `--hosts` does not start a lost launcher again, so only a cut or paused machine returns there by itself.
- The job grows for any machine, without asking whether the gain pays for the stop.
- No MPI program has been shrunk in a test.
