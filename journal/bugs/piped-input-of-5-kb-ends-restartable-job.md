# A pipe of over 4 KiB ended a job that could restart

**Found by** an independent tester (a model).

**How it showed.** A job without a name, under `--max-restarts` and `--checkpoint-dir`, read 5,000 bytes from a pipe. Its first checkpoint gave `mismatch`.

**Cause.** Such a job was [known by what waited in its pipe](member-resumes-from-other-input-under-mpirun.md) when it formed, and the launcher's pipe holds one page.

**Fix.** The launcher already has a digest of all that it has fed. Each record now holds that digest, and the next run's launcher reads as far and compares, before the folder is claimed (`checkpoint/piped_input.cpp`).
A job whose input cannot be known is refused in its restore already, if it has read by then.

| Not built | Why |
|---|---|
| Read the whole stream when the job forms | It may never end, and bytes that no rank reads belong to the next program. |
| A larger pipe | That only moves the limit. |

**Cost.** One small allreduce in each checkpoint of such a job. Its next run waits twice for the last one's lease, 2 s instead of 1 s, or 10 s on another machine. A run that is refused has consumed what it compared.
A job that goes on from a checkpoint without a digest, and then reads more than a page, still needs a name: nothing shows that the earlier run had that input.

**Since then.** A job with a folder [needs a name](../job-names.md), and its input is not looked at. `restart.owners.Members` holds that.
