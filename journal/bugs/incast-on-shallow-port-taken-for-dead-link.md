# Puts overran a slow port with a short queue, and a live link was taken for dead

**Found by** an independent tester (a model) that tried the transport's fixes. 0.4.0 has it too.

**How it showed.** 39 nodes put 256 KiB to one, whose port slowed to 10 Mbit/s with room for 6 kB. Ten of ten
jobs ended with "has not answered full-size datagrams".

**Cause.** Heavy loss looks like a black hole, so the senders went down to 1,280 bytes, and all that they had out
became fragments. The pacer was told of no loss of such a piece, since any one fragment may be the missing one. A
trace showed no sample for 3 s, while each sender sent several times what the port takes. The port dropped the probes too.

**Fix.** A lost piece counts as one lost datagram, and one that arrives as all its fragments. Such losses count once
a sample has six, and only if they were sent since the rate was last lowered. Three more changes go with that:

- A short queue drops most of a burst of fragments at any rate, which would now drive the pacer to its floor. So
  under the pacer a resend leaves one fragment at a time, and a socket ends one piece before it begins the next.
- The fragments of many senders then come in turn. A receiver that kept only 256 unfinished datagrams would
  finish none, so it now keeps at least one for each sender.
- All senders fell silent at the same moment, and so probed in step, and the queue dropped the same ones each time.
  Under the pacer the period of full probes now varies, down to half. With 23 senders at 5 Mbit/s that took the
  longest silence of six simulated runs from 3.6 s to 2.4 s.

**The first version was worse than the bug.** It counted every such loss, and let the peers take turns by the fragment.
Puts to 63 nodes at 1 Mbit/s then took minutes, not 12 s: old losses drove the rate to its floor, where no piece was
finished that could have raised it. A tenth of random loss kept it there too, for 87 s in one simulated run.

**Tried, and dropped.** Sending no data to a peer that has been silent for 0.6 s, or for 1 s. The silences stayed as
long. A first version of the unit test allowed 2 s of silence, but probes only become frequent from then on.

**Cost.** A paced socket sends a third more full probes. After 1.5 s in which only large datagrams vanish, what was out
takes up to 2 s longer. [A port of 2 Mbit/s](incast-on-very-slow-port-taken-for-dead-link.md) needed more.

**Test.** `unit.ShortQueue.*` and `unit.Fragments.OfAThousandSendersInTurnAllAddUp`.
