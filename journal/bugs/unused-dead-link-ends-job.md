# A dead link that no call needed ended the job

**Found by** an independent tester (a model), part: faults.

**How it showed**. Two ranks waited for a third that computed. The link between the two was down for 6 s, and the
job ended.

**Cause**. The deadlock detector's vote runs over the world, and its unacknowledged message counted as a call's
need.

**Fix**. A connection that holds only such votes sends no full probes, and so counts no silence. That alone would
let a deadlock beside a dead link hang. So ranks show when they are stuck, heartbeats spread whether any is not, and
once all are stuck the link is needed.

**Cost**. A deadlock beside such a link is reported as the dead link, after about 10 s.

**Test**. `network.UnusedLink`.
