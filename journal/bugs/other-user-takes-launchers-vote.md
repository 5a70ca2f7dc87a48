# Another user's empty file left a launcher's successor without a vote

**Found by** an independent tester (a model).

**How it showed.** With a file of the vote record's name in `/dev/shm`, a job of two nodes ended after one launcher was killed and started again.

**Cause.** The name was the same in every run.

**Fix.** The name ends with a random part. A successor looks for its own user's file with that beginning.

**Cost.** None.

**Test.** `launch.other_users.SharedPlaces`.
