# With 1,500 steps open on a rank, the error took up to 15 s

**Found by** an independent tester (a model), part: leads.

**How it showed.** After one crash, 1,500 to 2,000 threads of a rank waited in a team each. The last got its
error after 7.6 to 15.3 s.

**Cause.** After the halt each pass looked for every open step in the verdict, and parsed that from its start,
under the rank's lock.

**Fix.** That of [long-verdict-splits-survivors](long-verdict-splits-survivors.md): a step finds its decision
by one look at its leader's slot.

**Cost.** None beyond that. A pass still visits every open step.

**Test.** `unit.LongVerdict.DoesNotSlowThePassesOfStepsThatFailed`.
