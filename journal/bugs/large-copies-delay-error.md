# A call that reserved gibibytes gave a crash's error only when it had reserved them all

**Found by** an independent tester (a model), part: the core.

**How it showed**. A rank was killed while the survivor was in its first checkpoint of 4 GiB, or in an all-to-all of
8 GiB of ordinary memory. The survivor's call failed after 9 to 19 s.

**Cause**. Nothing looked at the job while the library reserved pages, wrote, checked or copied a checkpoint's image, or
reduced a large array.

**Fix**. Each of these looks after every 4 MiB, and throws the job's error. What follows a call's last vote does not,
since that call has succeeded: filling the arrays of a restore, and zeroing or moving a block of the heap.

**Cost**. Once the job has failed, an `allocate_private` that needs over 4 MiB of new pages fails too.

**Test**. `system.LongCopies.EndWithTheJob`.
