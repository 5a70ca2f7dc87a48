# Another local user could take the doorbells' names first

**Found by** an independent tester (a model), part: leads.

**How it showed.** A user who read the engine's listener in `/proc/net/unix` bound the sockets that its
threads and ranks were about to. No job started.

**Cause.** The names were a public hash of the listener's.

**Fix.** They are a SipHash under the job's key, so neither the listener nor one doorbell gives away another.

**Cost.** One SipHash for each wake-up of an engine's thread.

**Test.** `unit.Doorbells.CannotBeTakenFirstByOneWhoKnowsOnlyTheNodesName`, seen to fail with the key left out
of the hash.
