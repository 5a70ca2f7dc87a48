# The operator names each run

## The problem

Launchers that met at one address with one token had to decide whether they belonged to one run. Version 0.4.1 inferred it.
Each launcher left notes in `/tmp` for the next of its session, with hashes of its arguments, folder, input file and variables, and two
launchers compared the trails of those hashes. Testers kept finding new loops that mixed two runs with status 0, and each repair
refused a healthy loop. Five known issues were left. [identical-runs-mix](bugs/identical-runs-mix.md) lists nine forms that mix, each with a healthy
use that gives the launchers exactly the same to know. So no rule could be right.

## Options

| Option | Result |
|---|---|
| A token or port for each run, as the manual advised | On three loops out of step, one token gave 8 mixed jobs, and an id in the token none. But two of the loops then failed every later run: a wrong token fails at once, whichever machine is behind. |
| An id without an order | Never mixes. Two machines that are one run apart each wait for the other, time out, and stay one apart. This is what ids without a count still do. |
| An id, and also equal command lines | Not built. Nodes may have commands of their own, so this needs the old rules about which difference counts, with their false refusals. |
| `NAME.COUNT`: the lower count fails at once, and the higher waits | Chosen, in dd7a89d. It removed 1,107 lines of `src` and added 456. |

The id is checked once, in `TlsConnection`, after the token and before any message. So neither the rendezvous nor the agreement on
attempts can see a message from another run. That costs each connection one round trip.

## When the lower count must not fail

The first design was "the lower count always fails". Reading it against the existing tests of loops gave four exceptions.

| Case | Rule | Test in `restart.run_ids` |
|---|---|---|
| A killed launcher's machine has gone on, but its run continues on a spare. | A launcher that has seen its run begin never fails for a count. | `LostLaunchers` |
| A replacement for that run meets the machine that has gone on first. | It listens for its own run until every launcher is accounted for, or for 3 s. | `LostLaunchers` |
| The same script is run again, and `loop.1` finds `loop.9` still ending. | A run that takes no further launcher overtakes nobody. | `Loops` |
| The higher count times out while the lower one runs for hours, and its loop gets further ahead. | Its timeout does not count while it hears a run that has begun. | `Outsiders` |

## Slurm

| Option | Verdict |
|---|---|
| `JOB.STEP` | The step would be a count. A spare from a second `srun` would then end the first step's launchers as they form. And a requeued job counts its steps from 0 again. |
| `slurm-JOB-REQUEUES-STEP` for every process of a step | A loop inside one task would give all its runs one id, and mix in silence where 0.4.1 did not. So would an interactive shell under `srun --pty`. |
| The same, only for the process whose id is `SLURM_TASK_PID` | Chosen. That process is one launcher, once. A wrapper that does not `exec` gets the error with the line to use. |

## What the notes did that ids do not

| Then | Now |
|---|---|
| A spare that missed the end of its run learnt the outcome from the next launchers on the other machines. | It exits with 1 and "the job's outcome is unknown here": at once if N launchers have given way to another run, and otherwise after `--startup-timeout`. The next run waits for it. |
| A launcher that came back at a new address found the others in its old `/tmp`. | It needed launcher 0, until [traces](bugs/moved-launcher-lost-after-host-0-is-gone.md) brought that back. |
| Two runs with different commands were often kept apart. | Not under one id. The agreement still keeps a run whose end all have heard from the next, and three quarters of the simulator's schedules use one id for both. |

The entries in `bugs/` that speak of notes, marks, trails and sessions describe 0.4.1. Their tests went with that code, and `restart.run_ids` has their loops with ids.

## One id for two runs

*Replaced* for commands that differ, by [first-start](first-start.md#one-id-for-two-runs).

No rule can keep those apart. Once a launcher has been killed, the first launcher of the next run on its machine has the same id, token, address and vote record as a successor would, and may have the same command.
To refuse it would end the recovery that P8 promises. To compare commands would help only where they differ, and a restore already refuses an unnamed job whose command does.
`restart.KnownIssues.ARunThatReusesAnIdGetsTheCheckpointOfTheLast` shows it.
