# The tests of ECN marks failed when the machine's round trip was long

**Found by** CI, and traced by an independent tester (a model).

**How it showed.** Under TSan, `network.MarksOfIpv6` failed 2 times in 10, and `network.Marks` failed a whole run of CI. They timed out waiting for short trains.

**Cause.** The test was wrong. Marks cut a node's room to 32 KiB, and a sender may have that out, plus what the least round trip carries. The test demanded trains of under 40,000 bytes,
which holds only while that round trip is under about 60 µs, or while a share's halves leave apart. With slow ranks it was 320 µs.

**Fix.** The workload and the link's rate are as before. `watch_port` now reads the room and the least round trip from the receiver's node, and taps the sender's card. Under marks the room must fall to
its floor and stay there, and **no** train may bring the puts in flight above 1.5 times what those two allow. The old test let 12% of the bytes be in long trains.
The tap sees each acknowledgment before the sender does, so no wait for a core can raise the count. The queue moved into a switch for that. The checks for long trains before and after the marks are unchanged.

| Library | In flight | Result |
|---|--:|---|
| Before the marks | 1,000,000 | |
| Under marks | 41,500, of 54,000 allowed | Passes |
| The receiver ignores marks | | Both tests fail: the room never falls |
| The sender keeps four shares out, in trains as short as ever | 143,000 | Both fail. The old test could not see this. |

**Tried.** A threshold of 50,000 bytes still failed 1 run in 18. A link of 100 Mbit/s only makes the failure rarer, and takes 29 s. Tapping at the receiver, and taking a train's echo for what its sender
knew, counted whole blocks as in flight: acknowledgments are not echoed.

A first `watch_port` told connections apart by both ports, and failed half its runs under TSan: slow sockets try other source ports.

**Test.** `network.Marks` and `network.MarksOfIpv6`, under every sanitizer.
