# `summary` called equal ranks slow in teams of two

**Found by** an independent tester (a model), at an earlier release.

**How it showed**. Four ranks with equal work exchanged in rows and columns of two, and two were named under
`Slow:`.

**Cause**. Coming last in over half of the steps counted as a habit, and in a team of two one rank always
does.

**Fix**. The count must also exceed what chance gives for the teams' sizes, by three standard deviations and
by a sixth of the steps.

**Cost**. In teams of two, a rank is named only if it is last in two thirds of the steps or more.

**Test**. `fit.slow_rank.Summary` (`test_neither_of_two_equals_is_blamed_for_a_small_majority`).
