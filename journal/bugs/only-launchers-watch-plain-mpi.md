# Only the launchers watch an MPI program without the preload

**Open.**

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** A cut of MPI's connections alone is never noticed. An outage of the launchers' connections alone ends the attempt after 4.25 s.
And [a launcher whose ranks are all stopped](stopped-mpi-rank-shows-after-a-minute.md) waits for `--startup-timeout`.

**Cause.** No code of Landfall's runs in such a rank, and MPI chooses its own network.

**Why the first two have no fix.** A launcher sees its own connections, and whether its ranks live. In the first case it sees just what it would in a sound job whose ranks
compute, which must not be ended. In the second it sees just what it would of a machine that is cut off, which must end the job within 5 s.

**Test.** The expected failure `known.only-launchers-watch-plain-mpi`.
