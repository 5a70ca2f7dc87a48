# A call that was repeated after MPI_ERR_NO_MEM crossed later requests

**Found by** an independent tester (a model), part: mpi.

**How it showed.** One rank lacked memory, freed some and repeated the call. From then on its
persistent requests succeeded with the blocks of the other ranks' next request.

**Cause.** The call was counted before its step took memory, and that count names the teams of
persistent requests and resends. A request could also fail after it had started, and `MPI_Startall`
after half its array.

**Fix.** A call's number is now the team's own count of begun steps. Persistent requests have a
count of their own, raised once their team exists. A request gets its handle first and starts last.
Types are checked before the first step. Any later error that the other members would not get ends
the job with its cause. Failing each heap allocation in turn found more: a slot left behind by a
team that was not made (a hang), a gap lost by the arena, an assertion when a step's wait threw, and
exceptions from a function's first call. All are mended.

**Cost.** Running out of memory after a call's first step ends the job. A full heap inside a
destructor can still end the process.

**Test.** `NoMemory.ACallThatIsCopiedForNeighboursIsRepeated`, `EachAllocation.*` (every allocation
up to the first that ends the job), `Errors.AnArrayWithAnActiveRequestIsNotStartedAtAll` and
`Errors.ATypeThatCannotBeUnpackedIsRefusedWithoutTheOtherRanks`.
