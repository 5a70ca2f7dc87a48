# A block of 2^62 bytes gave `LF_INTERNAL`

**Found by** an independent tester (a model), part: leads.

**How it showed.** A collective with an absurd size failed with "bad optional access".

**Cause.** The arena searched for a gap before the size was checked, and has none so large.

**Fix.** The search is for at most one byte more than the private area, which is then refused as
`out_of_memory`.

**Cost.** None.

**Test.** `Memory.ACopyOfAnImpossibleBlockIsOutOfMemory` in `tests/system/`.
