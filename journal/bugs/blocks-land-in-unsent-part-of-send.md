# In place, blocks land in a part of `send` that the program still fills

**Found by** two independent testers (models).

**How it showed.** A transpose in place went to boxes that leave out the land. A rank released, filled its source's box and started. `wait` succeeded with 4,000 wrong cells of 12,000.

**Cause.** A released step opened its region unless a block would land on one that is *sent*. Land cells are not sent, so blocks landed there early, and the program wrote over them. A plain `plan_alltoallv` whose blocks cover only part of `send` did the same.

**Fix.** A plan whose blocks land anywhere in `send`, or in a second mapping of it, opens its region only once it has started. It needs no copy for that.

**Cost.** One comparison as an uneven plan is made. A hand-made halo plan that names one array as both sides no longer lands or sends anything before `start()`.

**Tests.** `Claims.NothingLandsInSendBeforeAPlanStarts` and `Claims.NothingLandsInTheBoxOfATransposeBeforeItStarts`.
