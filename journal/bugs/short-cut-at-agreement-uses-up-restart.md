# A short cut while an attempt was agreed used up a restart

**Found by** an independent tester (a model), part: operator.

**How it showed.** The link between two members was down for 1.9 s as the plan was proposed. A third started,
these two gave the plan up, and a spare replaced a healthy machine.

**Cause.** TCP's back-off stretched the cut to `--silence`, at which a member gave up a plan.

**Fix.** The calls of
[two-short-cuts-before-join-use-up-restart](two-short-cuts-before-join-use-up-restart.md) end the silence with
the cut. And since a large job beats only once a second, a plan now gets the same 2 s beyond `--silence` as a
running attempt. The test does not tell the two changes apart.

**Cost.** A plan whose member vanishes at that moment is given up 2 s later.

**Test.** `restart.machines.Firewalls`, `test_that_drop_for_a_moment_as_an_attempt_is_agreed_cost_no_restart`.
