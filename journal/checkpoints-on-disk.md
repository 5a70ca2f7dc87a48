# Checkpoints on disk

**Problem.** A checkpoint ended with the last launcher. An independent tester (a model) saw a job begin at step 0 after Slurm's time limit, and lose its checkpoint with two neighbours.
Under `mpirun`, no later run could use one at all.

## Who writes

| Option | Why not |
|---|---|
| The launcher, which already holds the pieces | There is none under `mpirun` or `srun`. |
| A thread of a rank | It dies with the rank, just when the last write is due. A dead file server would make the rank unkillable. |
| The engine | Ranks kill it to be sure that nothing more lands, so it must not be stuck in a write. |
| **A process for each node** | Chosen. The others were ruled out on paper. |

`srun` kills a step's processes once its tasks are gone, so there the ranks outlast SIGTERM and `exit` until the writer is done. `mpirun` kills process groups, so the writer has its own.

## A disk that is slower than the checkpoints

Memory has room for two, so the third overwrites what is being written. To wait would let a stalled disk stop the job, and to give up would never finish one. To copy first always costs a fifth
of the memory more. So a rank swaps in a third area only when its piece is in fact overtaken. Nodes that each skip to their newest might never finish the same one, so the ranks agree on a target, with one more vote in each checkpoint.

## Two jobs in one folder

Locks may be local to a machine, and clocks may differ. So safety rests on names: claims are numbered, a job writes only under its own, and removes only what is older than two that it has seen whole.
It looks for a later claim after its record is written, and its successor looks for records after its claim, so one sees the other. The lock and the lease only refuse a second job that was started by mistake.

A finished run is refused, and not begun afresh. A program that stops early looks just the same, and would start over in each allocation.

## The cost

The least work is one copy and one checksum of each byte. A small program tried four ways, with 1 GiB in 16 processes on ext4 on a virtual disk, twice each:

| Way | Time | Processor time |
|---|---|---|
| Plain `write` and `fsync` | 0.63 to 0.81 s | 2.8 to 4.0 s |
| The page cache, with `sync_file_range` | 0.28 to 0.35 s | 0.71 to 0.81 s |
| **`O_DIRECT` from a buffer of 4 MiB** | 0.28 to 0.32 s | 0.33 to 0.38 s |
| `O_DIRECT` from a mapping of the piece | 0.54 to 0.56 s | 0.35 to 0.45 s |

The guess that no copy would be cheapest was wrong: mapping small pages costs as much. With `drain-bench` at 16×16 and 8 MiB a rank, on machines that were not quiet:

| Writer | Cores | Rate, of a plain synced write | Median step beside it |
|---|---|---|---|
| The page cache (`85167ab`) | 32 | 72 to 88% | 19 to 77% slower |
| `O_DIRECT` (`87e1412`) | 16 | 61 to 159% | 13 to 51% slower |
| With huge pages, nice 10, and no session of its own | 16 | 130 to 147% | 7 to 12% slower |
| The same | 32 | 89 to 93% | 14 to 25% slower |

The last three changes were not timed apart. The aim was 80% and 5%, and the second is missed. Here 16 nodes share all the cores and a disk of 3 GB/s, so a drain lasts only 3 to 10 steps, and its
0.7 s of processor time fall into those. Pacing would spread the same loss over more steps and leave the checkpoint unsafe for longer, so there is none.

A second try looked for the rest, on 16 cores beside other work. No change was kept:

| Writer | Median step, 16×16 | Rate there | Median step, 4×4 with 64 MiB a rank |
|---|---|---|---|
| As it is | 6% slower in two runs | 74 and 140% | 36 to 117% slower, in five |
| Without its copy and checksum, as a control | 6 and 8% | 119 and 170% | No slower, in one |
| Yielding after every 256 KiB (`ff14dfb9`) | 5 to 12%, in three | 127 to 149% | 23 and 26%; a third run was disturbed |
| `SCHED_BATCH` | 13%, in one | 142% | 47 and 99% |
| `SCHED_IDLE` | | | 38%, in one |

Two further runs of the unchanged writer at 16×16 slowed steps by 3% at most, but reached only 19 and 32% of the rate. Their cause was not traced.

At 16×16 the control is no better, so the loss is not in the writer's copy, and a cheaper one cannot reach the aim. With a core for each rank and steps of 0.24 ms, it is: the writer holds a core that a rank wants.
Yielding mends most of that, but beside processes that never wait, one drain took 11 s instead of 0.45 s. A model that computes would get its checkpoints to disk that much later.
A short sleep and a shorter time slice were tried only while the machine was too busy to tell.

## What the simulator found

| Bug | Fix |
|---|---|
| Other nodes sealed a checkpoint while node 0 had yet to sync the folder's parents. | They are synced before the claim can be seen. |
| A writer that woke late reported its successor's checkpoint as its own. | It looks only below its own claim. |
| A job listed the checkpoints and was paused. An older job replaced them, and it found none. | It lists them until nothing changes. |

## What an independent tester (a model) found

| Bug | Fix | Ruled out on paper |
|---|---|---|
| A superseded run restarted, claimed again, and removed its successor's checkpoints. So did a replaced writer. The simulator had no restarts, and now has. | Each claim lists the runs that it supersedes. A restart from memory must find its own run's claim. | A flag in the launcher: the run may restart before it notices. |
| Leftovers filled the disk, a claim needs room, and only a claim allowed removals. | A job shuts out the last by a rename, and then removes. A node that finds the disk full waits for node 0's removal. | A reserve file: others take the room that it frees. Waiting before every write: a removal that fails would stop all checkpoints. |
| Missing records looked like writes that were cut short, and the job began afresh. | Empty `was-whole` files | Taking all parts for proof: a kill just before the record leaves the same. |
| `EIO` counted as damage. | Five tries, and then an error that changes nothing | Taking the one before, which breaks P9 if the error passes |
| Paused writers were silent, and held `mpirun`'s pipes. | The node's first rank says so, and kills it at the end. | A timer in the writer: it would also end a job that is suspended as a whole. |
| `return 3` counted as finished. | An exit handler adds `failed` to the claim. | Asking the launcher: `mpirun` and `srun` cannot be asked. |

## Where the copies lie

Exactly half the job apart (`4ac8df0`) makes pairs that keep each other's pieces. A job of four then lost its checkpoint with nodes 0 and 2, which the released version outlives. So the distance is just under half,
unless Slurm's switches or named domains need more. A switch with most of the nodes is not avoided by itself, since the few other nodes would need many times their memory.
