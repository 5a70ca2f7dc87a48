# A job ended with one of two cards that shared an address

**Found by** an independent tester (a model), in a fix that was not yet released.

**How it showed.** Each machine had one address on two unnumbered cards. With `--interface e0,e1`, the loss of e0 ended the job, though Linux routed by e1.

**Cause.** The job's one rail was tied to the first card that had its address.

**Fix.** The routes decide for an address of several cards.

**Cost.** None.

**Test.** `unit.CardTowards.LeavesAnAddressOfSeveralCardsToTheRoutes`.
