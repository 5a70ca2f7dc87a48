# A halo step that has returned still needs its links

**Found by** an independent tester (a model).

**How it showed.** All ranks had finished a halo step, and computed. One link was cut for 5 s, and the job ended in 9 of 12 runs, though no call needed that link.

**Cause.** A step returns once its own margins are filled. Its last blocks may lack their acknowledgments for some tenths of a second, and any block without one counted as a need of the link.

**Fix.** The sender cannot tell a lost acknowledgment from a lost block, but the receiver can. Votes have the same problem, and heartbeats already mark a node that has waited 1.5 s for a decision. A wait for a halo's block now sets that mark too. The blocks of a step that has returned need their link only while their target's node has it.

**What was not chosen.** An acknowledgment at once would add a datagram to each link and step, and only narrow the window.

**Cost.** Nothing in a step, and no change of protocol.

**Tests.** `network.ReturnedHalo`. One case fails without the fix, and the other without the mark.
