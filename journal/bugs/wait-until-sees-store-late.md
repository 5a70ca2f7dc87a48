# `wait_until` saw another thread's store after 280 ms, not 100

**Found by** an independent tester (a model), part: transport.

**How it showed.** A thread stored the word that another waited for. No bell rings for that.

**Cause.** Every wait slept for up to 300 ms.

**Fix.** `wait_until` sleeps for at most 50 ms.

**Cost.** A rank in `wait_until` wakes 17 times more each second.

**Test.** `Waiting.AConditionIsTriedTenTimesASecondThoughNothingLands` in `tests/system/`.
