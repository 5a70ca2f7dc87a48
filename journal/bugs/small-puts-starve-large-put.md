# Small puts to many nodes held up a large one

**Found by** an independent tester (a model), part: transport.

**How it showed.** Under loss, a put of 200 kB stood still for as long as its rank kept small puts out to dozens
of nodes. So did blocks.

**Cause.** Up to 16 KiB for each connection pass the uplink's window, but count in it. Once loss had shrunk the
window, they filled it for good.

**Fix.** A connection with no train out may send one when the socket's last admitted train has been delivered,
or has been shown to be in no queue (`Stall`). One that has been refused for 50 ms goes first. Admitting every
idle connection was ruled out, since that queues a train for each peer. A train of puts is now no larger than
the windows.

**Cost.** One train beyond the window.

**Test.** `Starvation.SmallPutsLetLargeOnesAndBlocksOut`, `Starvation.ManyPausedNodesLetAPutOut` and `sim.busy`.
