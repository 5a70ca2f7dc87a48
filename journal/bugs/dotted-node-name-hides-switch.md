# A dot in Slurm's node names put both copies on one switch

**Found by** an independent tester (a model).

**How it showed.** By reading: each such node counted as a leaf switch of its own, so the loss of a real one could take both copies of a piece.

**Cause.** The switches were taken to be all before the last dot of `SLURM_TOPOLOGY_ADDR`.

**Fix.** `SLURM_TOPOLOGY_ADDR_PATTERN` says how many there are.

**Cost.** None.

**Test.** `restart.domains.DottedNames`.
