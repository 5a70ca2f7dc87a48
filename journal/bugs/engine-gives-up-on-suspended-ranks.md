# An engine that had just started gave up on ranks that were suspended without it

**Found by** a developer (a model), who looked for the one failure in 40 that [an earlier fix](suspension-as-engine-starts-fails-job.md) left.

**How it showed.** All ranks were stopped for over 10 s between the start of their engine and their call to it, and the engine was not. On
waking the job failed with "never reached the engine". A signal for all processes can miss an engine just then, since it forks once more.
That this is what the one job met is likely, but its log is lost.

**Cause.** The engine excused only its own pauses. A job must also resume if only its ranks are suspended.

**Fix.** After its 10 s the engine waits on, until a rank that has come has itself waited as long, or the rank that started the engine has
ended. A rank says so by shutting its sending side. A message would not do: one that the engine left unread would reset the connection.

**Cost.** If a node's only running ranks are queued behind one that was stopped halfway through its call, they fail at `--startup-timeout`,
not after 10 s.

**Left.** By reading: while Linux refuses to pass descriptors, since the user has too many in flight, a suspension counts against the retries.

**Test.** `launch.silence.EngineStart`. It stops the ranks at their `connect`. Two more cases show that the engine still gives up.
