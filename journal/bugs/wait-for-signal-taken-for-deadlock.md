# A `wait_until` on a word that a signal handler will set is taken for a deadlock

**Open.** In C++, C and Fortran. The expected failure is `known.wait-for-signal-taken-for-deadlock`.

**Found by** the project itself, in [the same fix for OpenSHMEM](shmem-wait-for-signal-taken-for-deadlock.md). 0.4.0 has this too.

**How it showed.** Every rank waited for a word that its `SIGALRM` handler sets after 20 s. The job ended with "can never end".

**Cause.** The detector looks at threads and children, but not at signal handlers.

**Not tried.** OpenSHMEM's rule would hide true deadlocks that 0.4.0 finds, in every program with a `SIGTERM` handler or an alarm
as a watchdog. Nothing tells whether a handler will set the word.
