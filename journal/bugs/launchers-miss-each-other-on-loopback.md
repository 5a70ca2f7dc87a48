# Launchers with restarts never met at 127.0.0.2

**Found by** an independent tester (a model).

**How it showed.** With `--max-restarts` and a rendezvous on a loopback address other than 127.0.0.1, the start timed out. 0.5.0 has it too.

**Cause.** All listened on the rendezvous address, but were called back where their calls came from, which is 127.0.0.1.

**Fix.** With a local rendezvous, a call to this machine goes to that address. Echoes still go to 127.0.0.1: a first version sent them along, and could not restart.

**Cost.** None.

**Test.** `restart.traces.LostHosts`, `test_are_none_on_another_loopback_address`.
