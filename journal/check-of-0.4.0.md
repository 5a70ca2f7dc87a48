# An independent check of 0.4.0

A model that wrote none of the code held `e2be4af` and `bdf30a4` to the promises, and read the tests
that changed since 0.3.0. It changed no code and no judge. **It found no wrong byte and no late error.
P7 holds less than its first sentence says.**

## The promises

88 real runs on one machine, with fresh seeds and both drivers, were judged by the history checker. A
separate reader went through the raw records of the 81 without restarts. 19 runs had 1,024 ranks (64×16)
on 12 cores of a shared machine, so they were overloaded throughout. Beyond the usual scenarios they had
2% loss in the kernel at MTU 1,500, or blocks of 2 KiB. Ten runs of 8×4 had 5% loss and blocks of 32 KiB.

| Promise | How checked | Result |
|---|---|---|
| P1, P2, P3 | 771 GiB compared, 2,897 reductions, 6,121 tickets. A separate program compared blocks, held areas and fenced puts until a rank died: 4×4 on `hostile`, and 64×16 with 8 KiB on lanes and 1 KiB on ranks. | No difference |
| P4 | 15 runs of 1,024 ranks ended by kills, pauses and cuts. Five pauses or cuts of 4.01 s in small jobs. | All in time. The slowest errors took 4.80 s (`kill_node --seed 770101 --size 64x16 --driver lanes`, median rank 3.79 s) and 4.74 s (three faults). No later call succeeded, and nothing landed. |
| P5 | 38,285 steps. In 14 more jobs a rank entered a gather, broadcast or alltoall, and stopped before the last one entered. | No success before the last entry. All 14 failed everywhere. |
| P6 | Every step's results, by node | Four steps split, each only on the node that was cut off |
| P7 | Seven single pauses or cuts of 2 s, three of them at 1,024 ranks | No error |
| P7 | Three pauses or cuts of at most 2 s each on one node, with a short time between | **8 of 22 jobs ended** with 0.02 to 0.24 s between, and 0 of 4 with 0.35 s or more. Pauses of a rank alone: 0 of 5. |
| P8 | Seven runs with two losses each, one at 1,024 ranks | All restored and finished |

In those eight jobs every node had heard every rank within 2 s, by the definition. One node was stopped for
1.95 s, ran for 0.23 s and was stopped again, and the error came 4.43 s after the first stop. Four jobs of at most
seven ranks shared 12 cores then. The likely cause: a sign of life needs a heartbeat to come in and a later one to go out,
and they are 0.1 s apart. The manual allows this ("may count as one"), and both judges excuse it.

## Where the manual promises less than the design, or more than the code

| Place | Difference |
|---|---|
| Silence | Two pauses under 0.5 s apart may count as one. The design has no such limit. |
| Silence | A node whose heartbeats wait in an unseen queue counts as cut off. The design has no such limit, and [lease](lease.md) says that half of it is not forced. |
| Silence | An overloaded job may put off the error for a dead link. The design allows only a queue's delay. |
| P4 | It says that a single pause names its victim, but `slow_port_faults --seed 8001000` names only the node. |
| P5 | A rank that gets no bytes may vote early. The design allows that only if the step moves no blocks, and the code held the design in the 14 jobs. The checker holds it only for calls in which all get bytes. |
| P6 | A node that loses all its neighbours at ±1, ±2, ±4, … is exempt, though no fault touched it. |
| README | "One beyond 3 s ends the job": 3 of 4 jobs outlived a node's pause of 3.05 s. The promise is 4 s. |
| README | "After crashes and pauses all survivors fail the same step": a paused node may differ. |

## The changed tests

| Test | As strict as before? |
|---|---|
| The simulator's judge, single faults | By reading, yes, with one exception. It no longer demands that an engine ends whose ranks are all stopped for good. With that demand restored, 3,000 schedules of `faults` pass. A queue extends the deadline only behind a slow port, which is new. |
| `staggered` | **No.** Two pauses in turn on two nodes had to succeed. With the old demand, 5 of 9,000 schedules fail, all with two nodes (seeds 2257, 3326, 4611, 5437, 6766). The definition of hearing allows that. One-way cuts are new. |
| P7's merging within 0.5 s | The figure is the old one. But it now also joins pauses of different nodes, so **no** for several faults. |
| `sim.regression.*` | Yes in effect: a planted bug must be caught, where a saved seed only had to pass. The seeds themselves no longer run. |
| `late_probe` | Yes. `echoes` still runs, and catches `late_copy_renews_the_lease`. |
| The rotation of fragments | Still held, though by no planted bug: without it `crowded_alarm` breaks P6 in 11 of 32 schedules, and with it in 0 of 100. |
| The history checker, single faults | Yes. Of 90,699 doctored histories, none fails the old checker and passes the new, and 442 do the reverse. Its 0.3 s is the old figure. |
| Its three self-tests | The leaver's and `pauses_in_turn` are stricter. **The third is weaker:** after any second fault, an error may name the node in place of the rank. P4 allows that. |
| `*_in_decision` | Yes. Only the wait between attempts grew, so that an earlier cut excuses nothing. |
| Fortran `with_assumed_size` | Yes for alltoall and allreduce. The broadcast's case is gone with a change in the changelog, and nothing tests its refusal. |
| `LeftToMpi.ByTheSettings` | Yes. It has another exact count, and `ByAllMembersOrNone` beside it. |
| `Irregular.WhenARankThatMustResend…` | Stricter: the old case, and 25 persistent starts. |
| `test_an_interrupt_causes_no_restart` | Yes for three cases. SIGTERM now goes to all launchers, as the changelog says. |
| `Calls`, the refusal's text | Yes. The counts are the same. |
| Two `StepHandler` tests | The same assertions, with 4 alarms for 2 and 0.6 s for 0.9 s. **Narrower:** the peers are now silent first, so neither covers peers that are in touch. |
| `strays_test` | **One case is weaker.** The block for an unknown region also has an impossible target, so it shows nothing of regions. `ABlockLandsOnlyInItsOwnOpenRegionAndOnlyOnce` holds that. |
| The footprint's descriptors | Stricter: exactly 6. Its comment still lists 8. |
| `write_to_another_steps_region`, `buffers_return_before_lanes_confirm` | Yes. The first violation must now be of the right kind, and the first 12 of each are. |
| `resend_after_commit` | Caught, but as a lane that reads a returned buffer, and not as the block in another step that `testing.md` describes. |

The rows from `*_in_decision` to the footprint were judged by reading alone. Separate machines and soaks were not part of this check.
