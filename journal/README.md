# Journal

Each entry records one decision: the problem, the options with their figures, and the wrong guesses. It describes
the code of its day, so [the manual](../docs) wins where they differ. *Replaced* marks what a later entry overturned.

| Version | Commit |
|---|---|
| 0.1.0 | `cfb8317` |
| None, but often a yardstick | `b249408` |
| 0.2.0 | `6d22acf` |
| 0.3.0 | `a94df96` |
| 0.4.0 | `f7e08b6` |
| 0.4.1 | `9e31a9b` |
| 0.5.0 | `7ea058bb` |
| 0.5.1 | `fd5331a3` |

[`bugs/`](bugs/README.md) has an entry for each bug since 0.4.0, and [cost-of-0.5.1](cost-of-0.5.1.md) times the latest fixes.

## The step

| Entry | Decision | Replaced |
|---|---|---|
| [cheaper-commit](cheaper-commit.md) | Teams choose their radix, and a lazy entry vote allows the blocks their time. Two witnesses in place of a confirmation were refused. | |
| [repeated-step](repeated-step.md) | Neighbours borrow from 128 KiB in all, and a rank keeps its last schedules. A patch gives each block its own route. | |
| [blocks-are-puts](blocks-are-puts.md) | A block is a put to a region, on one transport for lanes and ranks. | |
| [ordinary-memory](ordinary-memory.md) | Lanes read and write ordinary memory where it lies, behind a gate. | Its copies within a node |
| [copy-or-lend](copy-or-lend.md) | Neighbours borrow ordinary memory too, copies have a fixed room, and the owner copies where the kernel may not. | Huge pages and tiles |
| [huge-pages](huge-pages.md) | Lent memory moves to huge pages, its blocks go in tiles, and trains are built where others arrived. | |
| [lanes-take-turns](lanes-take-turns.md) | Lanes that outnumber the cores still sleep at once. Home cores lost. | |
| [by-reference](by-reference.md) | Lanes that share cores serve one peer at a time, and ranks time whole steps to choose between copying and sending by reference. | |
| [pencils-between-machines](pencils-between-machines.md) | Ranks drive pencils between machines too, where that is level with lanes. | |
| [reader-thread](reader-thread.md) | A rank reads its neighbours through a thread that it can leave behind. | |
| [notions-of-slow](notions-of-slow.md) | Most rules for slow networks are needed, and the health of links cannot replace them. | |
| [pencils](pencils.md) | A lane counts the votes of teams that run side by side, ranks on shared cores yield, and both drivers stay. | |
| [who-drives](who-drives.md) | When lanes move a step's blocks, and when ranks do. | |
| [ready](ready.md) | A plan sends each slab once it is computed, and a program that keeps calling does the work itself. | |
| [who-gets-the-core](who-gets-the-core.md) | Where threads outnumber cores, lanes give way to entering ranks and to each other. | |
| [step-protocol](step-protocol.md) | Blocks leave once their two ends are ready, and nodes vote by recursive k-ing. | Its part on sockets, by the two above |
| [who-sends](who-sends.md) | Where ranks drive, one sends a target the small blocks of its whole node. | |
| [timers](timers.md) | Timers grow with the job, so that none fires in a healthy small step. | |
| [tails](tails.md) | A loss costs about 2 ms while ranks compute, and a receiver divides its switch port's queue among its senders. | |
| [small-steps](small-steps.md) | What barriers, broadcasts and halos cost, and why. | |
| [turns](turns.md) | Ranks on shared cores move a pencil's blocks themselves, and yield to each other instead of sleeping. | |
| [mid-size-allreduce](mid-size-allreduce.md) | A reduction of a few KiB takes one step. | |
| [large-allreduce](large-allreduce.md) | Why a large reduction does not reduce by node first, and needs no entry vote. | `a64b860` |
| [all-cores](all-cores.md) | Why a node has a lane for each core, and what makes that harmless on slow links. | `03066f4` |
| [outside-programs](outside-programs.md) | Why real models computed at half their speed beside Landfall. | |
| [halos](halos.md) | A halo goes from rank to rank, and the next step's blocks stand for its acknowledgments. | |
| [layouts](layouts.md) | Strides and boxes are part of a layout, and are packed. | |
| [slots](slots.md) | A reused slot moves to another chain. | |
| [engine-or-socket-per-rank](engine-or-socket-per-rank.md) | One engine for each node moves all blocks. | By step-protocol, and that by who-drives |
| [tree](tree.md) | Votes go through a k-nomial tree with a root. | By step-protocol |
| [shared-blocks](shared-blocks.md) | A block for every member crosses to each node once. | Its mechanism, by step-protocol |
| [lending](lending.md) | Idle lanes carry blocks for busy ones. | By blocks-are-puts |

## One-sided calls

| Entry | Decision | Replaced |
|---|---|---|
| [fence](fence.md) | Where the puts behind a fence wait. | |
| [started-transfers](started-transfers.md) | Puts and gets can run in place, without waiting. | |
| [one-sided-order](one-sided-order.md) | A call touches its buffers only after the earlier one-sided calls. | |
| [global-fence](global-fence.md) | `flush_all` stands for the naive global fence. | Its open question, by full-pipeline |
| [full-pipeline](full-pipeline.md) | Flags keep out of trains, and staging stays in the cache. | |

## The transport and the machine

| Entry | Decision | Replaced |
|---|---|---|
| [loss-and-windows](loss-and-windows.md) | Timers only probe, and credit bounds what is on its way. | Its windows, by blocks-are-puts |
| [slow-nodes](slow-nodes.md) | Each rank's windows, where some nodes are slow. | By blocks-are-puts |
| [fabric](fabric.md) | RDMA writes carry the datagrams of the one protocol, into rings of the engine. | |
| [shared-links](shared-links.md) | Nodes follow each path's MTU, and do not drown their own heartbeats. | |
| [data-path](data-path.md) | Plain system calls and one copy, against io_uring and zero-copy. | |
| [several-cards](several-cards.md) | Each train picks a card and a source port. Receivers measure the speeds. | |
| [trains](trains.md) | What a byte costs a lane: accounting by trains, against splicing, huge pages and a fused checksum. | The fused checksum |
| [one-pass](one-pass.md) | A train of small datagrams is checksummed and gathered in one pass. What a send and a read cost. | |
| [light-profile](light-profile.md) | The default profile holds blocks and votes only briefly. | |
| [streaming-stores](streaming-stores.md) | When copies write past the cache. | |
| [waiting-and-cores](waiting-and-cores.md) | How threads wait, and where they run. | |
| [memory-follows-use](memory-follows-use.md) | Private memory is mapped only as it is used. | |
| [linux-assumptions](linux-assumptions.md) | What the core assumes about Linux. | |

## Failures and restarts

| Entry | Decision | Replaced |
|---|---|---|
| [lease](lease.md) | A lease holds the 5 s, and the verdict waits for slow nodes. | |
| [agreed-verdict](agreed-verdict.md) | A verdict that a majority has agreed binds on any network, and its repairs are paced. | |
| [choked-verdict](choked-verdict.md) | Behind a port that overflows, the verdict clocks itself, and sends decisions only on request. | |
| [needed-links](needed-links.md) | The simulator asks for no error in a job at rest, and allows none. | |
| [silence](silence.md) | Silence counts from end to end, by a detector's rules. | By lease |
| [deadlock](deadlock.md) | A job in which everybody waits is ended. | |
| [restart](restart.md) | Launchers hold the checkpoints, and agree on each attempt. | Its rule that K + 1 must remember, by [votes](votes.md), and its full mesh, by [coordinators](coordinators.md) |
| [starting-mpi](starting-mpi.md) | The launcher serves PMIx and PMI, and a fault ends ranks that wait in MPI. | |
| [late-finalize](late-finalize.md) | `MPI_Finalize` is a step of an open job, and a preloaded library reports its end. | |
| [large-jobs](large-jobs.md) | Start-up data is merged and compressed, and large teams split through a root. | |
| [votes](votes.md) | Processes vote on a restart, and votes move in two steps, so twin launchers never both run. | |
| [coordinators](coordinators.md) | Three launchers are connected with all others, and all keep their votes. | |
| [hearing-twins](hearing-twins.md) | Both twins of a node rank are heard, and a launcher outside a plan lends it its vote. | |
| [choosing-cards](choosing-cards.md) | A ring of echoes shows which cards join all nodes, and launchers take detours round a dead one. | |
| [data-network](data-network.md) | Launchers probe the ranks' network between attempts, and plan around dead links. | |
| [same-run](same-run.md) | A restarted run gets its own input, output and checkpoint. | Whose checkpoint, by job-names |
| [checkpoints-on-disk](checkpoints-on-disk.md) | A process for each node writes them, and numbered claims keep jobs apart. | |
| [named-arrays](named-arrays.md) | A restore on other boxes makes new pieces, and long tables go through rank 0. | |
| [long-runs](long-runs.md) | Progress gives all restarts back, and one call tells a model to stop. | |
| [fewer-nodes](fewer-nodes.md) | A smaller plan needs the same votes, and a job grows by the stop of a move. | |
| [handing-on](handing-on.md) | A launcher that is told to end gives its pieces to an heir, and a job leaves a slow machine within a checkpoint. | |
| [parity](parity.md) | A plain second copy, since parity is slower and outlives less. | |
| [job-names](job-names.md) | A checkpoint belongs to a named job. | |
| [end-of-a-run](end-of-a-run.md) | Who marks a run as finished, and what a repeated line does. | |
| [one-command](one-command.md) | A deputy on each host starts its launcher, and the job ends with the command. | |
| [run-ids](run-ids.md) | The operator names each run, and launchers infer nothing. | |
| [first-start](first-start.md) | Launchers that are started by hand need a folder or the word that there is none, and equal commands. | |
| [output-at-checkpoints](output-at-checkpoints.md) | A program registers its output files. Checkpoints sync them, and a restore cuts them back. | Renames, by declared-renames |
| [declared-renames](declared-renames.md) | The library renames and removes output, and lists each move first, so that a restore can undo it. | |
| [wrong-answers-of-0.5.1](wrong-answers-of-0.5.1.md) | What became of each known wrong answer and loss: a fix, a rule, or still a bug. | |
| [rendezvous](rendezvous.md) | How launchers meet, and leave nothing behind. | |

## Interfaces and tools

| Entry | Decision | Replaced |
|---|---|---|
| [pointers-in-types](pointers-in-types.md) | C++ types in which a pointer shows do not compile. | |
| [mpi-preload](mpi-preload.md) | How the collectives of unmodified MPI programs are carried. | |
| [fortran-output](fortran-output.md) | A registered unit is checked for gaps, and opened again after a cut. | |
| [fortran-module](fortran-module.md) | The shape of the module. | |
| [fortran-arguments](fortran-arguments.md) | Typed arguments, and plans only on memory that lasts. | The search for pointers and copies |
| [openshmem-statics](openshmem-statics.md) | Static variables stay where they are, and the engine reaches them through `/proc/self/mem`. | |
| [standards-assumptions](standards-assumptions.md) | What the bindings assume about MPI, OpenSHMEM and PMIx. | |
| [status](status.md) | Engines fetch each other's reports on request. A slow link is named by its queue, and a slow machine by measures that do not depend on the program. | |
| [slow-rank](slow-rank.md) | A slow rank is named by its CPU time too. | |
| [simulator](simulator.md) | The product's protocol code runs in virtual time. | |
| [directed-schedules](directed-schedules.md) | Schedules that guard a fix are directed by events, and not pinned by a seed. | |
| [history-checker](history-checker.md) | What real runs record, so that they can be judged. | |
| [review-of-replaced-tests](review-of-replaced-tests.md) | Whether the tests that the four rules replaced are as strict. | |
| [review-of-changed-tests](review-of-changed-tests.md) | Whether the tests and promises that changed since 0.6.0 are as strict. | |
| [review-of-detector](review-of-detector.md) | Schedules against five fixes of the failure detector. | |
| [review-of-three-judges](review-of-three-judges.md) | Whether three loosened judges are right. | |
| [flaky-tests](flaky-tests.md) | What made tests fail now and then, and whether the product or the test was wrong. | |
| [output-design](output-design.md) | A run undoes only its own output, by one table and a journal. | |
| [ci-time](ci-time.md) | Where the time of CI went, and which of its work may overlap. | |
| [later-features](later-features.md) | What a refused change holds, and which of its fixes were taken. | |

## Measurements

| Entry | Holds |
|---|---|
| [scoreboard](scoreboard.md) | Every run beside MPI, against its aim. |
| [campaigns](campaigns.md) | Which faults were run on which code. |
| [check-of-0.4.0](check-of-0.4.0.md) | An independent check of the promises, and of the tests that changed. |
| [where-the-time-goes](where-the-time-goes.md) | The main job on 64 machines, phase by phase, beside its limit. |
| [real-links](real-links.md), [sixty-four-machines](sixty-four-machines.md) | Runs on separate machines, before 0.3.0. |
| [baseline](baseline.md) | Why speed was compared with 0.2.0. |
