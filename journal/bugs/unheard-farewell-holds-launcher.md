# A launcher waited out the start-up timeout for one that had exited

**Found by** a developer (a model), when a new test ran beside other load.

**How it showed.** A job with `--max-restarts` succeeded just as one launcher had to call another again. That other one
exited with 0 only after `--startup-timeout`.

**Cause.** A launcher exited once it had heard that all others knew of the success, whether or not it could tell them so.

**Fix.** It stays for up to 5 s while a launcher that it hears has not been reached.

If the way stayed cut for longer, the other still waited. Now a launcher that has heard the outcome from every member says so, and the others take its word.
A member that nobody hears is still awaited up to `--startup-timeout`, since it may have yet to learn of the success.

**Cost.** A launcher may exit up to 5 s later after a success.

**Tests.** `network.LastWords` and `restart.partings.Farewells`.
