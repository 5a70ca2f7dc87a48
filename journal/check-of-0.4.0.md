# An independent check of 0.4.0

A model that wrote none of the library held it to the promises, and reviewed the tests that changed. It did so
twice: up to `d766539`, and then up to `3fc5949`, which this page describes. It proposed four changes to judges, marked †,
so those have no independent review.

**It found no wrong byte, no late error and no split verdict among untouched nodes. P7 holds less than it says.**

## The promises

Every run had a fresh seed, and was judged by the history checker and by a separate reader of the raw records.

| Where | Code | Runs |
|---|---|---|
| One machine, 1,024 ranks (64×16) on 24 cores | 25 on `43344dd`, 10 on `3fc5949` | Both drivers. Some had 2% loss in the kernel at MTU 1,500, blocks of 2 KiB, small sockets or the default heap. |
| One machine, up to 28 ranks, several jobs on 8 cores | 346 and 259 | The same with 5% loss, blocks of 64 KiB and four lanes. 120 killed an engine, mostly beside a second fault. |
| 8 machines with 8 ranks each, at MTU 1,500 | 5 on `ff81032` | 1% loss, 1% duplicates and 2% reordering. Pauses, partitions, a killed engine, a destroyed machine, and a restart on a ninth. |

The library differs between these commits only in `a34276c`, which sends a grant sooner.

| Promise | How checked | Result |
|---|---|---|
| P1, P2, P3 | Over 2,300 GiB compared. A separate program grew and filled the default heap in 20 jobs, and lost a rank in half of them. | No difference |
| P4, one machine | 467 jobs that faults ended, 24 of them at 1,024 ranks | All in time. The slowest error took 4.79 s (three faults, 1,024 ranks). A killed engine alone took under 1 s. |
| P4, 8 machines | A pause, a partition of 3 from 5, a destroyed machine, a killed engine | 3.67, 3.70, 3.71 and 0.41 s |
| P5 | Over 96,000 steps | No success before the last entry |
| P6 | Every step's results, by node | 42 runs had a split step, each only on nodes that a fault had touched |
| P7 | 90 pauses, cuts and suspensions that must be harmless: 8 at 1,024 ranks, and 2 on separate machines | No error. **One run failed its time limit**, as below. |
| P7 | Three pauses or cuts of 1.95 s on one node | 0 of 35 jobs ended with 0.05 to 0.24 s between, and 1 of 8 with 0.02 s. In the first check it was 8 of 22. |
| P8 | 33 runs with losses on one machine, 3 of them at 1,024 ranks, and one destroyed machine | All restored the last confirmed checkpoint or a later one. On separate machines that took 4.0 s. |

`cut_2s --seed 960010 --size 64x16 --driver ranks` with 2% loss had not finished after the scenario's 25 s. It was
still making steps, some of 5 s. That driver is not the default at this size. The same seed passed on `3fc5949` with 80 s.

### The soaks

Each ran for 480 s on a machine of its own, on `ff81032`.

| Soak | Result |
|---|---|
| 2×2 | Passed: 76,822 steps, and 48 KiB of growth |
| 16×16, `congested` | **Failed in 3 of 4 runs**, each with one report of P5. The first also had one more descriptor in one rank. |

The report was the checker's fault. A rank logs `start` of step 317, all of step 318, and then `wait` of 317. If its ring of
records is cut just before that `wait`, the checker missed that 318 had been overwritten. A replay of the seed has exactly these
calls at the reported place, and cutting a good history there gives the same report. The descriptor was probably a file of
`/proc` that was open during a sample. That is not proved, and it did not recur. Both measures are changed†, and **this soak
has not been run with them**.

## Where the code holds less than the design or the README

| Place | Difference |
|---|---|
| P7, behind a slow port | One pause of 2 s can end the job: `simulate slow_port_pause --seed 9330966`, 1 of 1,200 on `22ad6b0`. CTest leaves that suite out. "Silence" says so, but the design, P7's limits and the README do not. |
| P7, while leaving | Harmless cuts in quick succession can fail `leave` on one node: `simulate short_respites --seed 9702900`, 1 of 4,000. The decision is resent only after a probe, and missed a gap of 0.16 s. The judge excuses it, since a node that has left is unheard. |
| Silence | Being heard takes two round trips and 50 ms, and a link 250 ms more. It was 0.5 s. The design has no such limit. |
| Silence | A node whose heartbeats wait in an unseen queue counts as cut off, and an error may name the wrong node. |
| Silence | An overloaded job may put off the error for a dead link. The design allows only a queue's delay. |
| P4 | An exception that needs over 1 s from a plan to the `Job` may show as a `mismatch` first. |
| P6 | A node that loses all its neighbours at ±1, ±2, ±4, … is exempt, though no fault touched it. |
| README | It says that a crash, pause or cut gives an error within 5 s, without the queue's delay that "Silence" adds. |
| `api.md` | It says that an idle process takes under 1% of a core. That was measured (0.5%), but the test allows 10%. |

Fixed since the first check: P5 has the design's words and both judges hold it, a single pause behind a slow port names its
victim, and the README's figures for pauses and for P6 are the promises'.

## The changed tests

| Test | As strict as before? |
|---|---|
| The footprint | **No.** Counting only wake-ups, it passed an idle engine that a preload made use 50% of a core. It now fails that, with a bound of 10% where it had 1%. |
| `far_target` | For a wait on the far node, yes. A fixed stall of 20 to 100 ms passed at a delay of 200 ms, and the new unit test covers only the endpoint. The fastest flush must now be under 20 ms, where the median had to be. The code also passes the old test (3 of 3). |
| The soak's address space | **No.** First mappings of ranks' memory no longer count. By the old measure 16×16 grew by 6,640 KiB, and by the new one by 508. No private area reached further, which fits late mappings. |
| The soak's descriptors† | For a leak, yes, unless it comes in the last second. |
| The checker's overwritten records† | It excuses only entries that were overwritten, and has a test. |
| "The engine died" in the simulator's judge† | It had taken that cause after any pause or cut, and caught a planted false one in 35 of 1,200 schedules. Now it catches 472. The old judge objects to nothing but this cause in 7,500 schedules of the new code. |
| Short gaps, in both judges | Stricter: 50 to 350 ms in place of 500, and 100 in place of 300. |
| Dead links in the simulator's judge† | Yes, now that the allowance is capped at the old 500 ms. It had reached 600. |
| An engine's doubt, as running time | Stricter: it only adds to the time that an error took. |
| `staggered` | Stricter for two nodes, which mends a finding of the first check. **Weaker** where the second fault comes over 0.5 s after the first has ended. Without that bound, 7,204 schedules pass. |
| Simulated cuts drop what was queued | Another network, and the same judge. Saved seeds with a slow way out may now replay other schedules. |
| Simulated idle lanes show the current time | **A kinder model**, by 50 ms. Real jobs cover it: 16 of 16 passed `short_respites`. |
| `restart-bench` | Both phases now follow a large transfer, so it compares like with like. It no longer shows what that transfer costs the next step. |
| P5 in both judges, and naming a rank in the checker | Stricter. The second mends a finding of the first check. |
| `strays_test`, the assumed-size broadcast, `resend_after_commit`, `StepHandler` with peers in touch | Stricter. Each mends a finding of the first check. |
| `Endings.DestroyingABuffer…`, `Insight.TheLastStep…`, `c.put_and_get` | Yes. They wait for a condition in place of a time, and assert the same. |
| Ports, Open MPI's folder, nftables and the order of CI | No demand has changed. |

Rows without a figure were judged by reading. Two findings of the first check still stand: the seeds of `sim.regression.*` gave
way to planted bugs, and no planted bug holds the rotation of fragments, which `crowded_alarm` does.

## Released programs

All 14 examples of `a94df96` in C, C++ and Fortran, and its README's program, build unchanged and run. So do their binaries as
linked then, and that release's Brinewave, with the new libraries. No exported symbol is gone. The docs' other listings are
fragments, and were not compiled.

Of the 40 reproductions of the faults that this release set out to fix, 38 pass on `43344dd`. The other two need a change:

| Script | Why it fails |
|---|---|
| `restore-grown-state` | It must call `saved_sizes` at its marked line, and then passes. |
| `brinewave-reads-octal` | It needs a restart after a clean end, which is now refused. Killed instead, a run with `--checkpoint-every 01000` restarts from step 18,000, which 512 does not divide. |
