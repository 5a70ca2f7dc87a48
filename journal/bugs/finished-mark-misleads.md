# The launcher misjudged whether a line had finished

**Found by** an independent tester (a model), part: the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| The file server stalled for 5 s as a finished line was repeated. Its script emptied the results. | The launcher took its own timeout for "not finished". | It waits half of `--startup-timeout`, and then starts nothing. |
| The same, after a run that had ended without a free inode | The line's note found no room, and the mark was made all the same. | A finished job of the launcher's name counts if it has no line at all. |
| A backup of an unfinished run was unpacked over a finished one, and counted as finished. | The claim's folder had one run's `owner` and the other's `finished`. | A mark counts only if its copy of the claim is the owner's. `landfall finished` also looks for mixed checkpoints. |
| A folder that another machine had removed still counted as finished, on sshfs. | The call that refreshes a listing failed with `ENOENT`, and the cached names were used. | That error means that the folder is gone. The first try missed that `statfs` fails before it. |

**Cost.** A launcher over a stalled disk starts 30 s late or not at all, where it took 3 s.

**Still open.** A launcher with `--max-restarts` on several machines goes on after that wait. It cannot tell a first start from its
return to a run, which must outlive a stalled disk. And if only the script names the job, a line without its note is not known.

**Test.** `restart.upkeep.Folders` and `restart.upkeep.Sshfs`.
