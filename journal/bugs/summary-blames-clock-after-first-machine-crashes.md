# With an empty first file, `summary` took a clock's offset for a slow rank

**Found by** an independent tester (a model), following leads.

**How it showed**. The first machine's rank was killed. `Slow:` named the rank whose clock was 50 ms ahead.

**Cause**. Clocks were measured against the first file alone.

**Fix**. The fullest file comes first, and then always the one that shares the most steps with those already
aligned.

**Cost**. None.

**Test**. `fit.slow_rank.Summary` (`test_clocks_are_aligned_though_the_first_file_is_empty`).
