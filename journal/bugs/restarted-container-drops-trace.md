# A restarted container lost its trace

**Found by** an independent tester (a model).

**How it showed.** All launchers returned with a new `/dev/shm` in the same boot, and began afresh without a word.

**Cause.** Nothing tells that from [a new job in another container](trace-refuses-run-in-new-container.md), so such traces did not count.

**Fix.** The trace of a job without a folder counts in any container, since an error is the lesser harm. A job with a folder goes on from that, and begins afresh only if it is empty. Votes still do not pass between containers.

**Cost.** A new job in a container that shares `/var/tmp` fails once, if it has the id, token, port and working folder of a killed one.

**Test.** `restart.traces.AllKilled`: `test_nor_in_restarted_containers` and `test_let_another_container_go_by_its_folder`.
