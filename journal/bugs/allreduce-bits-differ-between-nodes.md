# Members got different bits from one sum

**Found by** an independent tester (a model), part: collectives.

**How it showed.** A program set a rounding mode, or flush to zero, after joining. About 1 small sum in 2,000
then had other last bits on one node than on another.

**Cause.** Each node's leader adds the votes itself, on whichever thread polls. The progress thread kept the
mode of the moment of joining, and ranks may differ too.

**Fix.** `reduce_into`, the one place where the library combines floats, sets the default environment and puts
the thread's own back (`DefaultFloatMode`). That also covers minima and maxima of subnormals, and enabled
traps.

**Cost.** Three calls of `<cfenv>` for each combination of floats, not timed. A program that had set one mode
everywhere before joining now gets sums rounded to nearest.

**Test.** `Calls.AllreduceIgnoresTheFloatingPointModeAndLeavesItAlone` and
`Calls.AllreduceKeepsSubnormalsWhereTheProgramFlushesThem` in `tests/system/`.
