# On a path of a second, the search for a smaller MTU may not end

**Open.**

**Found by** the simulator (`long_path` 1200000961).

**How it shows.** A path with a delay of 0.96 s and an MTU of 65,535 begins to drop all over 1,280 bytes. The job makes no
progress in the 69 s that the judge allows, and gives no error.

**Cause.** The sender tries the full size, then 1,500 bytes, and then the full size again, every 12 s. By reading, its
guess of 1,500 expires after 4 s, before four round trips can show that it fails too.

**Tried.** Holding such a guess for eight measured round trips. The seed still hung, for a reason that was not traced, so
that was not kept.

**Test.** `sim.long_path.endless_search_for_the_mtu` expects the failure.
