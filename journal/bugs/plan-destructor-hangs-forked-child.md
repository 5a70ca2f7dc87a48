# `~Plan` in a forked child waited for a copied mutex

**Found by** an independent tester (a model), part: collectives.

**How it showed.** A rank forked while another thread took or freed private memory. The child destroyed a plan
that had copies, and hung.

**Cause.** The destructor skipped the plan's last step but still freed its copies, under the memory's lock. In
the child that could also give the parent's pages back.

**Fix.** In a forked child the plan's state is left alone, as the session is.

**Cost.** None.

**Test.** `Misuse.AForkedChildFreesNoCopyOfItsParentsPlan` in `tests/system/`.
