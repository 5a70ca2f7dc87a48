# Two coordinators could hold both copies of a piece

**Found by** an independent tester (a model).

**How it showed.** All coordinators were lost at once, which the launchers outlive, and the checkpoint was lost with them. It took failure domains, a spare that had stepped in, or seven nodes.

**Cause.** Coordinators were chosen to fit the default ring of copies. The ranks, which place the copies, did not know of them.

**Fix.** A launcher tells its ranks whether it coordinates. Where one coordinator would keep the pieces of another, it swaps keepers with a node for which that gives up no domain, switch or machine.
Without domains or switches the distance stays too.

**Cost.** One more small allreduce before a Job's first checkpoint. With nodes of unequal size, a swap changes how much two of them keep.

**What is left.** Domains come first. If all nodes outside a coordinator's domain are coordinators, one of them keeps its pieces. Any other keeper would share its domain, whose loss the job must outlive.
`restart.KnownIssues.DomainsMayPutBothCopiesOnCoordinators` shows it.

**Test.** `restart.Coordinators.ShareNoPieceWithDomainsOrSparesEither`: 7 to 40 nodes, every size of rack, and a spare in every place.
