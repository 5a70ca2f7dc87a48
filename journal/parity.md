# Parity against the plain copy

**Problem.** A node needs four times its ranks' state: its own pieces and another node's, for two checkpoints. Parity across G nodes would need 2 + 2 / (G − 1) times, and an area where chunks arrive.

**The trial.** `parity-bench` (`56ab4dc1`) does both on the library's collectives, with the checkpoint's own copy and checksum. A rank sends a chunk of its image to each other member of its group, and keeps the XOR of those that it gets,
made by ISA-L. The network carries as much as for a copy. It then erases node 0, rebuilds it and compares every byte. Parity was not built into the launchers.

With 8 MiB a rank on 16 cores, while other work used the machine's other 16. Ranges are over three alternating runs, each a median of five:

| | Memory | Checkpoint, 16×16 | Rebuild, 16×16 | Checkpoint, 4×4 | Rebuild, 4×4 |
|---|---|---|---|---|---|
| **Copy** (six runs) | 4.00 | 117 to 154 ms | 42 to 51 ms | 6.3 to 8.7 ms | 2.8 to 4.9 ms |
| Parity of 4, in one round | 3.67 | 151 to 164 ms | 90 to 123 ms | 7.7 to 9.2 ms | 7.8 to 8.7 ms |
| Parity of 4, in four rounds | 2.92 | 190 to 201 ms | 143 to 185 ms | 8.3 to 11.1 ms | 6.7 to 9.9 ms |
| Parity of 8, in one round | 3.29 | 154 to 168 ms | 197 to 250 ms | | |
| Parity of 8, in four rounds | 2.57 | 196 to 215 ms | 283 to 400 ms | | |

| Of 64 nodes | Copy | Parity of 4 | Parity of 8 |
|---|---|---|---|
| Neighbours that may be lost at once | 31 | 16 | 8 |
| Nodes whose loss is fatal after a first | 2 | 3 | 7 |
| Named domains needed to outlive one | 2 | 4 | 8 |

**The copy stays.** Groups of more than four would not outlive a quarter of the job in a row. Those of four save 27% of the memory, or 22% if the model's own arrays count. For that a checkpoint takes 1.3 to 1.7 times as long
at 16×16, a rebuild three to four times, and a job in two or three racks no longer outlives one. It would also be a second mechanism, since small jobs need the copy anyway.
