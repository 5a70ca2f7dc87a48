# Pencils between machines

## The question

Ranks now move a pencil's blocks from 8 KiB on, and [take turns](turns.md) where they share cores. All of that was timed on one machine.
Version 0.3.0 also gave each rank its own flows, won on one machine, and [lost between machines](blocks-are-puts.md). Does the new rule?
Veth has no tunnel that competes for cores, so only machines can tell. Sixteen of 8 cores give both a core for each rank and shared ones.

## The answer

It neither wins nor loses. These are p50 in ms, of three rounds in turn, on memory from `malloc`. No block was wrong.

| Ranks and blocks | Before, `af10882` | After, `4b088a8` | MPICH on UCX | Sends of a node, before and after |
|---|---|---|---|--:|
| 16×8 in 8 teams, 32 KiB, which ranks drove before too | 33.6, 33.1, 28.3 | 37.8, 35.3, 28.7 | 27.8, 25.5, 25.0 | 12,100 and 11,800 |
| 16×16 in 16 teams, 8 KiB | 21.4, 33.3, 20.4 | 23.1, 28.5, 22.3 | 20.5, 24.0, 19.9 | 9,300 and 16,700 |
| The same, 32 KiB | 55.2, 40.3, 61.0 | 44.9, 44.9, 44.6 | 40.0, 37.4, 39.8 | 11,100 and 12,900 |
| 16×16 as one team, 8 KiB | 124, 134, 150 | 138, 133, 168 | 193, 190, 250 | 8,000 and 10,400 |

So the rule stays, for its gain on fast links. **On these links pencils take 1.1 to 1.4 times as long as MPI's**, and the world's all-to-all 0.7 times.

Taking turns keeps the machines half busy, where they were a third. In the last row a node makes 30% more sends than before, although lanes drive
both. That did not show on one machine with a delay of 1 ms, and was not traced. Several cards and flows came in between the two commits.
