# A launcher that replaces a paused rendezvous host is never called

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** All processes of the rendezvous host were stopped for good, the name was pointed at another machine, and launcher 0
started there. The job failed with "launcher 0 did not come back". 0.4.0 has it too.

**Cause.** The connection to a paused launcher is dropped [when its successor calls](launcher-that-replaces-paused-one-is-never-called.md),
and a new launcher 0 knows no address to call. The old one's kernel keeps the connection well, so nobody looks the name up again.

**Open.** No fix was tried, for lack of time. The others could call the name while launcher 0 is silent, and change over if another
address answers. Killing the old launcher, or cutting its machine off, lets them find the new one.

**Test.** `known.launcher-0-that-replaces-paused-one-is-never-called`.
