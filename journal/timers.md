# Timers that grow with the job

## The problem

A step that ends soon enough needs no acknowledgment, probe or entry vote: its commit stands for them.
The three delays were 0.5 to 1 ms, chosen at 4×8. At 16×16 a step takes 20 ms, so all of them fired for
every stream, and the step took 33 ms where lanes had taken 17.

## Options

| | Verdict |
|---|---|
| Long fixed delays | A lost datagram or a mismatch would cost a small job a hundred steps. Not built |
| Follow the measured round trip | A round trip says nothing of how long a rank waits for its core, and sender and target must agree on the delay. Not built |
| **From the job's shape** | 1 ms, and 90 µs for each node and for each rank on a core. All ranks know it from the start |

With that, and [full trains](who-sends.md), 16×16 took 24.1 ms. Delays 2.5 times as long gave 24.7.
On 4 separate machines, 1, 5 and 20 ms in place of the 1 ms gave 8.5, 8.4 and 9.8 ms a step. A gap in the
numbers is still acknowledged after 0.7 ms, so recovery does not slow with the job, but for a lost tail.
