# The tail of a step, under loss and behind short queues

Nodes are network namespaces on a bridge, with an MTU of 9,000. A link is a `tbf` with a burst of 256 KiB at each end. Times that have no unit are
multiples of what the busiest link needs. *Skew* means that two ranks get whole blocks, and the others a 64th.

## A loss while ranks compute

**Problem.** An independent tester (a model) found that 0.1% loss doubled p99 in a loop that computes. Loops without computing had hidden that.

| Cause | Change |
|---|---|
| A round trip included the time for which a datagram lay unread while a rank computed, and the first probe waited twelve round trips. | A rank's timers leave out waits of over 1 ms in either socket. Shorter ones are a busy step, and the timers were tuned with them. A lane always reads, so its waits still count. |
| The progress thread slept through the answer to its own probe. | It watches the socket while a probe is out. |
| Its first timer waited 5 ms, [to save 25 µs](small-steps.md). | Each 2.5 ms outside the library pays for one exact timer, so those cost 1% at most. |
| At 256 nodes any probe waited 36 ms. | A node votes to few others, so a vote's timers are those of eight nodes: 2.6 ms. |
| So did that for a last block. | A step that has rested for as long tells up to eight peers that it lacks blocks from them, and they probe at once. |

Three nodes that compute for 20 ms, with 0.2% loss, had a p99 of 40.7 and 40.5 ms, and now have 22.6 and 21.8. These changes were timed together.
The last two are shown only in virtual time, by `unit.LostTail`.

**Not built.** A short timer for all blocks sends a lone acknowledgment to every peer, which [cost a third](timers.md) at 16×16. A progress thread that always watched its socket
would take the core for each early block of the next step.

**What remains.** A loss costs about 2 ms where a round trip is 40 µs, since the sender must outwait the delay of the acknowledgment. Among 256 nodes the first loss in a second still costs 36 ms
if the receiver cannot know of the block: a single train from a peer to which it sends nothing, as in a gather or a broadcast.

## Short queues

**Problem.** Behind 128 KiB a step took 1.4 times what its link needs, and 4 to 20% was resent. A train is half of such a queue, a peer's window was never under 64 KiB, and replies passed it.

### Designs, each with its limit set by hand

16×1, 256 KiB, 500 Mbit/s, ranks drive, on four cores, with only the switch's queue short. Single runs of 20 steps: p50, p99, and the share that was resent.
`patches/pacing-and-small-grants.patch` has the switches. It is against an earlier tree, so it is to be read and not applied.

| Design | Even | Skew |
|---|---|---|
| As it was | 1.46, 1.65, 3.9% | 1.03, 1.30, 17.5% |
| The same behind deep queues | 1.03, 1.08, 0 | 1.00, 1.03, 0 |
| Trains of one datagram, all peers in turn | 1.46, 2.33, 0.1% | |
| Trains of two | 1.17, 1.36, 0.2% | |
| Pacing each peer at a 15th of the link, in single datagrams | 0.98, 1.00, 0 | 1.00, 1.22, 0.1% |
| Credit of 128 KiB, granted in trains | 1.29, not noted, 0.1% | 1.01, 1.02, 0 |
| The same, granted in datagrams | 1.25, 1.32, 0.1% | 1.03, 1.14, 2.6% |
| Credit of 256 KiB, granted in datagrams | 1.33, 2.13, 0.4% | 1.04, 1.33, 6.6% |
| **One datagram out to each peer, replies included** | 0.99, 1.00, 0 | 0.99, 1.02, 0 |
| Two | 1.16, 1.32, 0.0% | 1.00, 1.37, 3.5% |

- **Short trains alone** stop the losses, but each that remains is slow. Probably its report and its resend each wait behind a MiB in the sender's own queue.
- **Grants** leave ports idle in an even exchange. Probably a grant goes to a sender whose link is busy, while others have nothing to send.
- **Pacing** is as good as a small window, but only because it was told the link's rate and each peer's part of it. A window needs neither.

### What was built

The receiver divides a window, since only there is the limit the same for all patterns: its port's queue, and what is on the wire. A limit at the sender would have to be
128 KiB in an even step and 18 KiB in a skewed one. The receiver also sees the ECN marks, so those need no echo.

| Part | Why |
|---|---|
| Only losses of consecutive numbers set a limit, and only in two samples | A first draft counted all. At 1% random loss, 4×1 with 1 MiB then took 7.9 ms and not 2.1. It now takes 2.4, in single runs. |
| Loss that stays at the least room counts as chance, and ends the limit | A card or a firewall may drop whole trains at random. |
| A share starts at what all known senders could have, and grows by what arrives | The first sender of a step would be told the whole room. |
| A share under a datagram pauses, by the measured queue | Without that the simulator resent 5 to 11% with 16 to 64 senders, and with it 1 to 5%, first steps included. |
| The pause does not follow the round trip | That includes waits for cores. 4×4 took 1.21 with it, and 1.01 now. |
| Such senders begin at random times, and at MTU 1,500 their trains are under 9 KiB | Trains of 9 KiB from 31 senders overflowed as each step began: 12.6% resent, and now none. |
| After a cut the room grows by a 256th for each MiB | It then overflows once in about 75 MiB. |

Serving all peers at once, and not four to eight, changed nothing.

### On a quiet 32-core machine

Three runs of each in turn, with the profile `jitter`, on ordinary memory. Times are in ms. The queue at the switch holds 128 KiB, and a link carries 2 Gbit/s unless a row says otherwise.

| Case | Link needs | p50 before | now | p99 before | now | Resent before | now |
|---|--:|--:|--:|--:|--:|--:|--:|
| 16×1, 256 KiB | 15.7 | 21.5–22.5 | 17.2–17.3 | 25.2–25.8 | 21.3–21.6 | 4.4% | 0.2% |
| Skew | 15.7 | 17.0–17.6 | 15.5 | 27.7–29.3 | 15.7–16.1 | 21% | 0.1% |
| The sender's queue is as short | 15.7 | 19.2–19.5 | 17.3–19.2 | 22.4–23.6 | 20.5–24.0 | 17% | 0.4% |
| The same, and two ranks send most | 15.7 | 15.5–15.6 | 15.5–15.6 | 17.2–20.5 | 18.0–19.7 | 4.1% | 3.0% |
| A burst of 32 KiB | 15.7 | 30.2–31.6 | 22.0–22.6 | 35.5–36.0 | 25.5–27.5 | 4.3% | 0.2% |
| 16×2, 32 KiB | 7.9 | 9.7–9.8 | 8.2–8.3 | 12.6–13.8 | 12.3–16.0 | 1.3% | 0.2% |
| 16×8, 8 KiB, 1 Gbit/s, MTU 1,500 | 62.9 | 85.2–86.2 | 75.7–77.8 | 89.1–91.2 | 81.7–87.6 | 9.0% | 0.1% |
| 32×1, 128 KiB, skew | 16.3 | 17.9–18.4 | 16.4–16.7 | 25.4–30.5 | 19.3–20.4 | 9.2% | 0 |
| 64×1, 64 KiB, 1 Gbit/s | 33.0 | 62.4–64.1 | **73.7–78.0** | 69.7–88.1 | 79.3–89.4 | 2.4% | 0 |
| 4×8, 64 KiB, 10 Gbit/s | 10.1 | 11.6–11.7 | **12.3–12.9** | 13.9–16.2 | 16.1–21.8 | 2.0% | 0.2% |

The aims were 1.2 at p50 and 1.35 at p99. The first row has 1.10 and 1.37. The last two are slower, probably since single datagrams and their acknowledgments cost cores that those runs lack. No profile was taken.

With deep queues nothing has moved: 4×8 with 8 KiB took 0.75 and takes 0.72–0.76, 32×1 1.23–1.28 and 1.20–1.23, and 64×16 506–520 and 492–518.
Six nodes that compute for 10 ms, with 0.1% loss, had a p99 of 17.5–21.4, and now have 12.8–13.0. Both sides already had the progress thread's two changes.

### ECN

In the simulator, ports that mark from 96 KiB marked 17 to 95% of the datagrams while marks were ignored, and now mark up to 7%. Of 20 schedules, three became faster, by up to 27%, and three much slower,
by up to 41%. The worst has 62 senders to one port, whose first datagrams alone pass the threshold. This kernel has no queue that marks, so nftables marks every packet in `network.Marks`.
That shows the reaction and its end, and no speed. No real switch has been tried.

### What remains

- 62 senders with four jumbo frames each for one port take 1.5 times its need in the simulator, and 5% is resent. Spreading their starts over twice the time resends 0.3%, but makes others up to 7% slower.
- The first two or three MiB lose up to a third, before there is a limit.
- Where the wire holds four times as much as the queue (2 ms each way at 1 Gbit/s), steps take 2.5 to 6.8 times the need. They took 2.5 to 13, but six schedules of twelve are slower now, by up to 60%, and resend less.
  Such a path needs true pacing.
- Replies to gets obey no share.
