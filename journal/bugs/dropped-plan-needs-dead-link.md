# Dropping a finished plan makes a dead link needed, and ends the job

**Open.** No fix has been built.

**Found by** an independent tester (a model), part: the core.

**How it shows.** A link is down for 6 s, while all ranks destroy a finished plan and compute. It is back before the next
call, but the job has ended.

**Cause.** Destroying a plan starts a farewell vote in the background, and its link counts as needed.

**Left to try.** Send votes that hold only farewells as the deadlock detector's are sent, which need their link only once
every rank is stuck. By itself that delays the error of a member that starts the plan and waits for such a vote. So
heartbeats would have to say that some call waits.

**Test.** `known.dropped-plan-needs-dead-link`, which is expected to fail.
