# `bench alltoallv --skew` asked for a heap that grew with the square of the ranks

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. With `--memory symmetric` it refused runs that fit in a twelfth of the heap.

**Cause**. It sized the heap for one rank that receives everything, whatever the exponent.

**Fix**. It uses the largest weight of the Zipf law.

**Cost**. None.

**Test**. `launch.whole_jobs.Starts` (`test_bench_sizes_its_heap_by_the_skew`).
