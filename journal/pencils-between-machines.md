# Pencils between machines

## The question

Ranks now move a pencil's blocks from 8 KiB on, and [take turns](turns.md) where they share cores. All of that was timed on one machine.
Version 0.3.0 also gave each rank its own flows, won on one machine, and [lost between machines](blocks-are-puts.md). Does the new rule?
Veth has no tunnel that competes for cores, so only machines can tell. Sixteen of 8 cores give both a core for each rank and shared ones.
