# Probes used up an emulated slow link

**Found by** an independent tester (a model), part: transport.

**How it showed.** With `--network rate=1Mbit` and one put to each of 63 nodes, a few puts landed and then none.

**Cause.** The emulated link charged probes to its rate but never dropped them. They kept its queue so long that
all data was dropped, which caused more probes.

**Fix.** A probe keeps its place behind the data, and takes none of the rate.

**Cost.** A node may exceed `rate` by its probes, as it already could by its acknowledgments.

**Test.** `EmulatedLink.ProbesFollowTheDataButDoNotCrowdItOut`.
