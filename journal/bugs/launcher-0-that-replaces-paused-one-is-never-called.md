# A launcher that replaces a paused rendezvous host is never called

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** All processes of the rendezvous host were stopped for good, the name was pointed at another machine, and launcher 0
started there. The job failed with "launcher 0 did not come back". 0.4.0 has it too.

**Cause.** The connection to a paused launcher is dropped [when its successor calls](launcher-that-replaces-paused-one-is-never-called.md),
and a new launcher 0 knows no address to call. The old one's kernel keeps the connection well, so nobody looks the name up again.

**Fix.** While launcher 0 is silent and its machine holds their call, the others look the name up. Once it no longer points to that
machine, they make a second call there, which only says who and where they are. The new launcher calls back, and is taken like any
other successor. So the rule that refuses one of two rivals is unchanged, whenever the old one wakes.

**Cost.** Two look-ups a second from each launcher, from 3 s into the silence of launcher 0.

**Test.** `restart.machines.PausedHosts`.
