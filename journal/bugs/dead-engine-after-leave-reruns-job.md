# An engine that died just after the last vote made the job run again

**Found by** two independent testers (models), as a lead.

**How it showed.** In one seed of faults around `leave`, three of four ranks wrote their results twice. It was first taken for the exception that `docs/guarantees.md` makes for the final `leave`, but that call had succeeded on every rank.

**Cause.** The engine stays for 10 ms after the vote, and only then notes that the job has left. Without that note, the `Job`'s destructor tried to leave again, and reported the engine's death to the launcher, which then forgot that the rank had left.

**Fix.** The rank itself remembers that it has left, and reports nothing after that.

**Cost.** None.

**Test.** `restart.exits.Engines`.
