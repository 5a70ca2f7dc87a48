# Ranks of two versions spun for ever, and blamed the firewall

**Found by** an independent tester (a model), part: operator.

**How it showed** Under `mpiexec`, with node 0 on 0.3.0, the other rank read a radix of 0 and never returned
from `Job()`.

**Cause** Ranks compared only the size of their first message, which had not changed.

**Fix** That message begins with the version, and has a huge number where older ranks read a count, so they
refuse too. Launchers compare versions along with their layouts, and a rank names an engine that refuses its
version.

**Cost** 32 bytes for each rank at start-up.

**Test** `restart.versions.Versions`: `test_a_rank_refuses_an_older_rank`,
`test_a_library_names_an_engine_that_refuses_it` and
`test_launchers_compare_their_versions_with_their_layouts`.
