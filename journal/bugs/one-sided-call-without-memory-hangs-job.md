# A call that found no memory halfway hung the job, or wrote after it had thrown

**Found by** an independent tester (a model), part: the core through the C++ API.

**How it showed.** Under `ulimit -v`, with a full heap, `put` threw `std::bad_alloc`, and every later flush or collective waited for ever.
A `get` also wrote to its destination after it had thrown. `Plan::start` threw with the plan started.

**Cause.** A request was counted as open before a list grew for it. And only steps ended the job when half a pass was lost, though every
call runs passes.

**Fix.** That list has its room from the start. Any pass without memory ends the job, and keeps the rank's lock until it is over. A sweep
that fails each allocation of fifteen calls in turn found the same mistake elsewhere:

| Where | What happened | Now |
|---|---|---|
| After a step of `split`, `plan`, `allreduce`, `allocate` or a resize | The call threw with the others already past it. | The job ends. So it does in a checkpoint or restore. |
| The error itself | There was no memory for it, so the program got `std::bad_alloc`, or a destructor ended the process. | 16 KiB are set aside, and freed when the job fails. |
| A resize or a free | The block lost its claim, and freeing it crashed. | A free that fails changes nothing, and a block without a claim can be freed. |
| The look at the machine's free memory | Its failure had the code `startup`, in a job that went on. | It is `out_of_memory`. |

**Cost.** A rank that could have gone on, such as one that lacks only the memory for a timeline's event, ends the job. A call that has begun
nothing still throws `std::bad_alloc`, since an `Error` needs memory.

**Test.** `system.FullHeap` keeps the sweep for puts, gets, plans, `split`, a resize and a checkpoint.
