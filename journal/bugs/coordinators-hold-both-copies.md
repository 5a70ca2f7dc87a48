# Two coordinators could hold both copies of a piece

**Found by** an independent tester (a model).

**How it showed.** All coordinators were lost at once, which the launchers outlive, and the checkpoint was lost with them. It took failure domains, a spare that had stepped in, or seven nodes.

**Cause.** Coordinators were chosen to fit the default ring of copies. The ranks, which place the copies, did not know of them.

**Fix.** A launcher tells its ranks whether it coordinates. Where one coordinator would keep the pieces of another, it swaps keepers with a node for which that gives up no domain, switch or machine.
Without domains or switches the distance stays too.

**Cost.** One more small allreduce before a Job's first checkpoint. With nodes of unequal size, a swap changes how much two of them keep.

**Second fix.** If all nodes outside a coordinator's domain are coordinators, no swap helps: one copy is the node's own, and the other must leave the domain.
Such a piece now gets a third copy. A domain that has most of the nodes has some that keep nothing, and a follower among those takes it. So no node needs more than the documented four times its state.
That coordinator sends its pieces twice in each checkpoint. The third keeper writes nothing of them to the disk.

**What is left.** There is no third copy if every follower among the members keeps another node's pieces, as in a job of a few nodes with many spares. It would take memory that sound jobs may lack.

**Test.** `restart.Coordinators.ShareNoPieceWithDomainsOrSparesEither`: 7 to 40 nodes, every size of rack, and a spare in every place.
`restart.Coordinators.NeverHoldAllCopiesOfAPieceWhateverTheDomains`: 7 to 9 nodes in up to three domains, in every way. `restart.domains.Lopsided` kills the coordinators of such a job.
