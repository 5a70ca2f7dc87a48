# What the bindings assume about MPI, OpenSHMEM and PMIx

The code was read against three texts: the MPI Forum's HTML edition of MPI 4.1, the LaTeX source of
OpenSHMEM 1.6 (the version that `shmem.h` claims), and that of the PMIx standard as of June 2025.
Sections are given by title. Each test below failed before its fix, unless the table says otherwise.
MPI tests ran on Open MPI 4.1 and 5.0 and on MPICH 4.0 and 5.0.

## MPI

Tests are in tests/mpi.

| Assumed | The standard says | Seen as | Now | Test |
|---|---|---|---|---|
| A rank in `MPI_Finalize` makes no more calls | It first runs the callbacks on `MPI_COMM_SELF`, newest first, with MPI still whole (Allowing User Functions at MPI Finalization) | A fatal error in `MPI_Finalize`, on all four | The job ends in a callback of its own, which is the oldest | Finalize |
| The team's attribute lasts as long as the communicator | Delete callbacks run in any order (Communicator Destructors), and are handed the communicator | A hang, on all four | `MPI_Comm_free` and `_disconnect` hold the team until they return | Callbacks |
| A broadcast that is given up can be forgotten | Its buffer is MPI's until it completes, and it cannot be freed or cancelled (Nonblocking Collective Operations) | After a failed first call, a paused rank 0 woke and 8 bytes landed in a dead stack frame | The buffer is on the heap, and stays | Paused.LeavesNothingPendingOnTheStack |
| Progress is owed only after 4 ms of waiting | It is owed during blocked calls (Progress) | A loop of short calls starved a pending receive for 8 s in two of four runs. In the others a chance stall ended it. | Every 64th call without a probe makes one. Probing after 5 ms came first: a probe yields the core, and the preload at 16×16 went from 26 to 40 ms. | Progress.AReceiveCompletesDuringManyShortCalls |
| Our `MPI_Ibcast` can follow the program's `MPI_Comm_idup` | It can: non-blocking collectives match in order (Correctness). Open MPI does not keep to that. | Truncated messages and a hang, on both Open MPIs | The library makes no broadcast, and so leaves no request: a duplicate's name follows from its parent's | Communicators.FirstUsedWhileBeingDuplicated |
| A null buffer of a predefined type is a mistake | `MPI_BOTTOM` is zero on a flat address space (Correct Use of Addresses) | `MPI_ERR_BUFFER` for absolute displacements, which the MPIs take. Seen in a small program, before the test was written. | Left to MPI | FallBack.WhenDisplacementsAreAbsoluteAddresses |
| A failed `MPI_Pack` only returns | It raises on its communicator (Error Handling) | The handler ran twice | Packing uses a private communicator | Errors.AFailureToPackReachesTheHandlerOnce |
| One predefined handler ends the job | `MPI_ERRORS_ABORT` does too (Error Handling) | Found by reading: the cause was left to MPI's own message | It is printed | Aborts, run only after the fix on Open MPI 5. MPICH 4.0 dies on this handler without Landfall. |
| Handlers return or abort | Programs may write their own (Error Handling). Throwing is not promised, but works on three of the four. | `std::terminate` | The handler runs outside our `try` and `noexcept` | Errors.AHandlerMayThrow |
| MPI's Fortran library is in the global scope | Nothing: this is the loader's business | A null call in `MPI_Init`, from a plugin opened with `RTLD_LOCAL` | All loaded libraries are searched | fortran.plugin |

For the clash with `MPI_Comm_idup` there were three more options. A blocking broadcast does not
clash, but waits for a paused rank for ever. A Landfall barrier before it would catch that rank, but
with threads it can pair the calls of two duplicates and deadlock. A message on the program's
communicator could be taken by its `MPI_ANY_TAG` receive. None was built.

These hold:

| Assumed | The standard says |
|---|---|
| Byte counts are enough to match two sides | Signatures must be equal, and only the type maps may differ (Scatter, Gather-to-all, All-to-All) |
| With `MPI_IN_PLACE` that side's count and type are not read, nor a scatter's send side away from the root | They are ignored (the same sections) |
| Every call may synchronize, even an empty one | A correct program allows for that (Collective Communication, Introduction and Overview) |
| `MPI_Iprobe` drives all pending operations | Repeated test calls guarantee progress, for sessions too (Progress) |
| `MPI_Finalize` may wait for all ranks | It is collective (Finalizing MPI) |
| One team takes one call at a time | Threads must order their collectives on a communicator (MPI and Threads, Clarifications) |
| The inner type from `MPI_Type_get_contents` is freed unless predefined, and the `F90` types are predefined | So it is (Decoding a Datatype) |
| 64 bytes is enough alignment for `MPI_Alloc_mem`, unless the info asks | It must suit every predefined type (Memory Allocation) |
| `MPI_DATATYPE_NULL` is an error even with a count of 0 | Not looked up. Open MPI 4.1 and 5.0 and MPICH 4.0 refuse it too. |

## OpenSHMEM

Tests are in tests/shmem.

| Assumed | The specification says | Now | Test |
|---|---|---|---|
| A program starts once | It may initialize again after its last `shmem_finalize`, which destroys teams and contexts (`shmem_init`, `shmem_finalize`) | A new job, which reaches the same static variables | init_after_finalize, team_of_an_earlier_init |
| Only writable variables are symmetric | All global and static ones outside shared objects are (Memory Model) | A get of a constant reads the caller's own copy | constants_can_be_read |
| All PEs run one executable | Otherwise only the heap is symmetric, and the queries say so (`shmem_pe_accessible`, `shmem_addr_accessible`) | PEs compare build ids at start-up | two_executables |
| An alignment that cannot be met is misuse | The call returns a null pointer (`shmem_align`) | It does | too_large_an_alignment_gives_null |
| Teams with the same members may be one | Collectives on different teams may run in parallel (Team Management) | With one PE, `SHMEM_TEAM_SHARED` is no longer the world | predefined_teams_at_once |

Starting again could have kept the first job, with a barrier for `shmem_finalize`. Then a PE that had
finalized could not exit, or fail, without the others. So the job really ends. Its memory goes only
at the next `shmem_init`, and for a moment both heaps exist.

These hold:

| Assumed | The specification says |
|---|---|
| Contexts may share one stream | Fence and quiet promise order and completion on one context, and forbid no more (`shmem_fence`, `shmem_quiet`) |
| A lock needs one word of state for each PE, and a flush before it passes on | Locks are first come, first served, not reentrant even across threads, and clearing quiets (`shmem_lock`) |
| A team's broadcast fills the root's `dest`, and an active set's does not | So it is (`shmem_broadcast`) |
| A reduction may write `dest` before the members meet | `dest` must be ready before the call (the reductions) |
| Every team is a strided subset of the world | Both splits give one, and strides may be negative but not wrap (`shmem_team_split_strided`, `_2d`) |
| Empty wait sets give 1, `SIZE_MAX` or 0, and `_any` must be fair | So it is (`shmem_test_all`, `_any`, `_some`) |
| Strides are at least 1, or the block's length | So it is (`shmem_iput`, `shmem_ibput`, `shmem_alltoalls`) |
| An atomic on a static variable need not exclude the PE's own loads, stores or C atomics | Using both on one place at once is undefined (Atomicity Guarantees) |
| The constants, and the types of the reductions | They match the tables |

Of the specification's 49 examples without MPI or profiling, 47 build and exit with 0 on four PEs.
One has no `main`, and one exits with 1 on purpose. Their output was not compared.

## PMIx

| Assumed | The standard says | Outcome |
|---|---|---|
| After a fence every rank's key is there | Fences match by their processes alone (Synchronization), and a get of a missing key may never return (Retrieval rules for non-reserved keys) | **Fixed.** Gets look in the cache, and a miss starts a roll call under the deadline. No launcher here hung: both `mpirun`s gave up after 2 s, and the error named one rank and no host. Test: launch.other_launchers.OpenMpi. |
| Initializations are counted | They are, and each needs its `PMIx_Finalize` | Holds. Open MPI's trouble with it is in [rendezvous.md](rendezvous.md). |
| A failed `PMIx_Init` fails again | Nothing | Holds on PMIx 4.2 and 5.0, so a second `Job()` does not run as a lone rank |
| `PMIx_Put` copies, and needs a commit | So it is. Keys must not begin with "pmix". | Holds |
| The caller frees what `PMIx_Get` returns | So it is, without other directives | Holds |
| `PMIX_OPERATION_SUCCEEDED` means no callback | So it is (`PMIx_Fence_nb`) | Holds |
| The deadline must be our own | `PMIX_TIMEOUT` is optional for launchers | Holds |
| The job's size and a rank's host never block | Reserved keys of one's own job come from the cache | Holds |

## Still open

- MPI lets a packed unit have a header (Pack and Unpack), but one rank's packed block may land in
  another's plain buffer. None of the four MPIs adds one.
- Objects of a session must not meet those of the world in one call (The Sessions Model), but a
  session's group is translated against the world's, since nothing tells the two apart. It works on
  the three MPIs that have sessions. A session with a higher thread level than the world is a stated limit.
- There is no `pshmem.h`.
- Two threads cannot use one active set at once with different `pSync`. The text neither allows nor
  forbids that. Telling them apart by `pSync` would break programs that pass none, as they may today.
