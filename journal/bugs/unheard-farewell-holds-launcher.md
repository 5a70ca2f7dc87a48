# A launcher waited out the start-up timeout for one that had exited

**Found by** a developer (a model), when a new test ran beside other load.

**How it showed.** A job with `--max-restarts` succeeded just as one launcher had to call another again. That other one
exited with 0 only after `--startup-timeout`.

**Cause.** A launcher exited once it had heard that all others knew of the success, whether or not it could tell them so.

**Fix.** It stays for up to 5 s while a launcher that it hears has not been reached.

**Open.** If the way stays cut for longer, the other still waits. It cannot tell that from a member that has yet to learn
of the success. The expected failure is `known.unheard-farewell-holds-launcher`.

**Cost.** A launcher may exit up to 5 s later after a success.

**Test.** `network.LastWords`.
