# Three judges that were loosened, reviewed

Each of these changes let a test pass that had failed. A reviewer (a model) who wrote none of them asked whether the test had been wrong, and
whether the product passes without the change. The runs were made at `439afa2`, on 32 cores with a load of 60 to 80.

| Change | Right? | Without it |
|---|---|---|
| `a6322b2` takes deposits out of `overhead`'s count | No | Seed 1, which CTest runs, fails |
| `expect-costly-engine` lets an idle engine take 1.3% | As the record of a bug, but it is a weaker judge | Not known: that needs an idle machine |
| The soak excuses first mappings | Yes | It passes, but with no margin |

The first two have since been undone. Seed 1 of `overhead` has 7.3% with every datagram counted, and [idle lanes sleep](bugs/idle-engine-takes-over-one-percent.md).
The third stands, and the soak now also bounds how far any process maps beyond the owners. The rest of this entry is the review as it was.

## Deposits

The suite bounds what the protocol sends beyond the blocks: votes, acknowledgments, grants and probes. A deposit is such a datagram too. The
commit that added deposits also subtracted six datagrams for each node and step, so it moved the limit by its own cost: from 10% to
10.3% at 32×8, and to 10.16% at 16×16. It subtracts them whether or not the probes and acknowledgments were sent.

| Seeds 0 to 15 | As it stands | With every datagram counted |
|---|---|---|
| Over the limit | 3 and 15 | 1, 3 and 15 |
| Seed 1 | Just under 10% | 10.3% |
| The worst | 11.0% | 11.3% |

So the change hides one failure, and that is the only one among the seeds that CTest requires. Seed 1 has 20 µs of delay, so the excess is
not confined to [a long path](bugs/cold-start-overhead.md). No answer is wrong. To undo the change, 32×8 must first send about 0.3% fewer datagrams.

The same commit's other changes to judges are sound. `tree` counts deposits apart, but bounds them at two a step, which is a new demand.
`IdleTalk` calls a deposit idle only if nobody awaits its receipt, and that makes P7's judge stricter. Its moves of the seeds of known bugs were not reviewed.

## The idle engine

The test still asserts 1%, and the wrapper takes only that one failure, below 1.3%. A crash or any other failure still fails, and the README lists the bug.
But the usual figure is 0.85 to 0.95%, and the worst that [was seen](bugs/idle-engine-takes-over-one-percent.md) is 1.03%. So an engine could grow a third
costlier with the test passing, and CTest shows the excused run as passed. The bound on wake-ups, which has no excuse, limits that only loosely: 120 a
second, against 62. An expected failure that ended at 1.1%, and showed as skipped, would cover all that was seen.

Three runs gave 0.40 to 0.46%, but busy cores wake cheaply, so they do not show that the wrapper can go.

## First mappings

A process maps a rank's private area in runs of 1 or 2 MiB when it first needs them, and a random workload may first need one late. That is bounded, and no leak.
A leak maps a part again, maps a further file, or makes the private area reach further, and the soak bounds each of those.
Growth of the address space after the warm-up, in two runs of 10 s each, against an allowance of 2,048 KiB:

| | With the excuse | Without |
|---|---|---|
| `soak` | 0 and 184 KiB | 2,048 and 2,048 KiB |
| `soak --mix plans` | 104 and 132 KiB | 1,288 and 1,420 KiB |

Without the excuse, first mappings take the whole allowance, and one more would fail a healthy run. One gap is left: only a rank's own reach is bounded,
so an engine that mapped ever further beyond its owner's area would be excused.
