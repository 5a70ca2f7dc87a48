# Start-up: the rendezvous, the keeper and PMIx

`Job` needs about three allgathers of under 200 bytes a rank before the engines can talk. The
launcher has to carry them for 1,024 ranks on one machine and for 256 machines, keep strangers out,
and leave nothing behind.

## From ranks to their launcher

| Option | Launcher's descriptors at 1,024 ranks | Verdict |
|---|---|---|
| A socket for each rank | 1,024 and some | Needs a raised limit. `ulimit -n 1024` in a shell lowers the hard limit too, and then nothing can raise it. |
| A named local socket | the same | Also survives wrappers that close descriptors, but other users can connect, and a network namespace hides it. |
| One shared packet socket in, one shared memory file out | 3 | Chosen. The answer is written once and not 1,024 times. |

The price is that no end-of-file tells of a rank's death. `waitpid` does, and it also gives the
status that the error message needs. A test runs 128 ranks under `ulimit -n 32`.

## Between launchers

It is a star over TCP with node 0 in the middle. A tree would spread the copying, but its inner
nodes would need listeners and addresses before anybody knows the interface, and a missing inner
node would hide its children from the error that names who is missing. The star was not compared
with a tree by measurement, since it is already quick:

| Start, three allgathers and exit (`gather_rank gather=3`, no engines) | Three runs, 32 cores, `ulimit -n 1024` |
|---|---|
| One launcher, 64×16 | 0.59, 0.49, 0.55 s |
| 256 launchers over loopback, 4 ranks each, node 0 started last | 1.12, 1.22, 1.19 s |

With engines, `landfall bench barrier --steps 1 --warmup 0` took 1.81, 1.73 and 1.95 s from start
to exit in the first layout, and 3.83, 4.47 and 3.50 s in the second.

On a real network node 0 sends each answer 255 times: up to 200 MB at 4,096 ranks of 200 bytes.
That has not been measured.

The connections are TLS 1.3 with a pre-shared key; `restart.md` says what that gained and lost.

Refusing every caller once the job runs looked right, but breaks a script that runs two jobs in a
row: node 1 may start the second while node 0 is still finishing the first. A launcher now says
goodbye, and a node that has done so is left to call again. One that vanished is refused.

## Leaving nothing behind

| Option | What it misses |
|---|---|
| `PR_SET_PDEATHSIG` on ranks | Grandchildren, and engines that are stopped. |
| Killing a process group | Anything that called `setsid`, as engines do. |
| A PID namespace or a control group | Needs privileges that many clusters withhold. |
| Two subreapers, parent and child | Only a SIGKILL for both at once. Chosen, with the first option as well. |

## PMIx

Linking to Debian's PMIx 4.2.2 was the obvious way. But Open MPI 5.0.11 brings PMIx 5.0.8 under the
same soname, and with Debian's loaded first it stops on `undefined symbol: pmix_framework_names`.
`dlopen` by soname takes whichever the process already has.

The first guess was that PMIx counts initializations, so `Job` and `MPI_Init` could come in either
order. A small C program showed otherwise for `Job` first:

| Before `MPI_Init`, PMIx is | Open MPI 4.1.4 | Open MPI 5.0.11 |
|---|---|---|
| left initialized | works | fails: it skips `PMIx_Init`, and so never learns its own name |
| finalized | fails in `orte_init` | works |
| finalized, by one rank 0.7 s late | fails | fails: the late disconnect breaks the others' fence |

PMIx is finalized in `Bootstrap::joined`, which every rank passes before any constructor returns.
Connecting afresh for each allgather would need no such call, but has the race of the last row.

At first the connection lasted until exit, except beside Open MPI 5. That had two faults. Slurm kills
a step as soon as a connected client dies, so no survivor saw its error. And when a task ran two
programs, a slow rank's exit from the first broke the others' fence in the second. Now only a process
that has Open MPI 4 loaded keeps it.

| Way to serve Open MPI 4 after a disconnection | Outcome |
|---|---|
| `dlclose` PMIx in between | Fails all the same: a second connection finds no local rank |
| `PMIX_GDS_MODULE` of `hash` as a directive | No effect |
| `PMIX_MCA_gds=hash` in the environment | Works, but a fence then fills no cache, so each rank asks the server once for every other |

The last trial showed a hazard of the `hash` store: asking for one key caches all of that rank's,
so a second program read the first one's second allgather. Hence the keys that rank 0 draws.

Two programs in turn still failed 13 times in 400 under Open MPI 4.1.4 (four jobs of 4 ranks on 4
cores). The server's log showed every rank finalized and gone before the next connected, and yet a
fence that was complete with three. Our reading is that it saw a socket close before it had noted the
finalize, and lowered its count of local ranks for good. A fence that lists the ranks does not use
that count: 0 failures in 400, and 6.2 s against 6.8 s for a whole job of 512 ranks. Its price is that
ranks which wait in another library's fence are named only at the start-up deadline. Slurm 22.05
never completes such a fence across nodes, so it keeps the wildcard.

MPICH's `mpiexec` speaks PMI 1 on an inherited socket, and MPICH installs no client library for it.
The six commands are written out. Slurm's `pmi2` plugin speaks it too, but a second `init` there got
no answer, so that launcher stays refused.
