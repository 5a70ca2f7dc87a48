# LANDFALL_MPI_MIN_BLOCK between two receive sizes hung the job

**Found by** an independent tester (a model), part: leads.

**How it showed.** One rank left an all-to-all to MPI while the other carried it, and both waited
for ever. With a non-blocking call, the carried one could meet the others' next call and succeed.

**Cause.** Each member decides by its own receive size, without a message.

**Fix.** The job now ends with that cause. A rank notes each call that it leaves in
its heap. One that carries a call reads its successor's entry
once the call has lasted half a second, and then ever more rarely. Members that negotiate also
compare how many calls they have left. Such a call still cannot be completed: it is an error in MPI,
and works without the setting.

**Tried and failed.** Deciding by the send size was not built: it hangs the calls of
`LeftToMpi.ByAllMembersOrNone`, whose sends differ. No local rule serves both, since a rank that
sends less than the limit and has room for more sees the same in either. A vote on each call would
cost what the setting is there to save, and a non-blocking call cannot wait for one.

**Cost.** With the setting, one more thread, and a deadlock beside such a call is found later.

**Test.** `LeftToMpi.BySomeMembersEndsTheJob` and `.BySomeMembersMeetsNoLaterCall`.
`.ByNoneWhileOneIsLate` guards against a false alarm.
