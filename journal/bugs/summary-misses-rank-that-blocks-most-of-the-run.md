# `summary` named nobody, though one rank blocked the others for most of the run

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A rank came last in 290 of 300 steps: by 20 ms before every third, and by a hair before the others.
The verdict was "No rank or node stands out".

**Cause.** The 2% of the run were compared with the median wait times the count, and the median was a short wait.

**Fix.** They are compared with the sum, as the manual says.

**Cost.** A rank that is always last by a hair, and once by long, is now named too.

**Test.** `fit.slow_rank.Summary`, `test_a_rank_is_found_whose_long_delays_are_the_fewer`.
