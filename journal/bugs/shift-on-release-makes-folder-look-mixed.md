# One shift on 0.5.0 made a job's folder look like two runs

**Found by** an independent tester (a model).

**How it showed.** A job with input went back to that release for a checkpoint. This one then refused its folder.

**Cause.** The older record had a checksum of the input, and the newest had none.

**Fix.** Checksums are compared only if both have one.

**Cost.** Input is not compared across such a shift.

**Since then.** A job with a folder [needs a name](../job-names.md), and its input is not looked at. `restart.owners.Members` holds that.
