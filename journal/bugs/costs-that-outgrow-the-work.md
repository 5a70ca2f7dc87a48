# Four costs grow faster than the work

**Open.** **Found by** independent testers (models). No fix was tried.

| How it shows | Cause, by reading |
|---|---|
| 400 threads with a team each take 17 to 20 s of CPU, where 40 take 0.1 s. | Any news wakes all, and each visits all steps. |
| Steps cost seven times as much after 20,000 closed output files. | Each checkpoint looks at every file that was ever registered. |
| Behind a short queue, a gather and a scatter in one step take three times as long as either. | Acknowledgments wait behind the node's own data. |
| The preload is slower than MPI on pencils. | Not traced. |

**Test.** None, since tests assert no speeds.
