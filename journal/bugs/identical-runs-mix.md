# Two runs with one token, address, command line and folder can mix

**Open.** The next run's launcher is, in all that it can see, the lost one started again, which must be let in. Comparing
environments was considered: a new login changes some variables, and runs may differ in a file alone.

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** Runs differed in one variable. The first one's launcher 1 was killed, and its machine began the second.
The restart had ranks of both, and status 0.

**Test.** `known.identical-runs-mix`.
