# Puts overran a slow port with a short queue, and a live link was taken for dead

**Found by** an independent tester (a model) that tried the transport's fixes. 0.4.0 has it too.

**How it showed.** 39 nodes put 256 KiB to one, whose port slowed to 10 Mbit/s with room for 6 kB. Ten of ten
jobs ended with "has not answered full-size datagrams".

**Cause.** Heavy loss looks like a black hole, so the senders went down to 1,280 bytes, and all that they had out
became fragments. The pacer was told of no loss of such a piece, since any one fragment may be the missing one. A
trace showed no sample for 3 s, while each sender sent several times what the port takes. The port dropped the probes too.

**Open.** This fix was written, but there was no time to test it enough, and it is not in the code:

A lost piece counts as one lost datagram, and one that arrives as all its fragments. Two more changes
follow from that:

- A short queue drops most of a burst of fragments at any rate, which would now drive the pacer to its floor. So
  under the pacer a resend leaves one fragment at a time.
- The fragments of many senders then come in turn. A receiver that kept only 256 unfinished datagrams would
  finish none, so it now keeps at least one for each sender.

**Test.** `known.incast-on-shallow-port-taken-for-dead-link`, expected to fail.
