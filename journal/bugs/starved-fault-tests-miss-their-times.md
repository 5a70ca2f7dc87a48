# Three fault tests missed their times under TSan on starved cores

**Found by** repeats of the tests under load.

**How it showed.** With about 160 threads waiting for 32 cores, most of them for 22, `faults.drop_large_node` had its errors after 5.4 s and `faults.bulk_cut_link` after 7.4 s.
`faults.far_target` took 40 and 88 ms for puts that may take 20. All survivors agreed, and no byte was wrong. In the same minutes, `launch.rendezvous_seeded` got 63 s of a core in its 300 s.

**Cause.** Not traced beyond the lack of cores. The two errors usually come after 3.8 s.

**Open.** No limit was changed.

**Test.** Those tests, on such a machine.
