# A launcher that comes early in a new session joins no run whose nodes have commands of their own

**Found by** an independent tester (a model), part: the launcher's later fixes.

**How it showed.** One node's launcher was killed, and its machine began the next run in a new session while the others still waited for it. That
run had an argument for each node. It failed with "node 1 did not join", and so did the next, for the early launcher goes on waiting.
It is enough that an unused spare of the old run still waits.

**Cause.** It looks just like [a rebooted machine whose loop has begun again](rebooted-loop-joins-next-member.md).

**Tried and failed.** Letting it in if it has met only such a spare. That [gave a wrong result](idle-spare-lets-rebooted-loop-mix.md).

**Open.** To let it in would bring back that wrong result, which is worse than this error. Starting that launcher again ends it.

**Test.** `known.early-launcher-in-new-session-is-suspected`.

**Closed in 0.5.0.** The early launcher has the next run's [id](../run-ids.md), waits, and joins that run. The test is `restart.run_ids.Outsiders`.
