# `doctor` said FAIL where jobs on one machine ran

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** With `--mtu 9000` and a card of 1,500. With loopback down and a card up it said nothing.

**Cause.** It judged only the interface between machines.

**Fix.** It judges both, warns if one carries no job, and fails only if neither does. The tester's script wanted FAIL
with loopback down, but jobs that span machines run there.

**Cost.** None.

**Test.** `launch.one_machine.Commands` (`test_doctor_warns_of_a_network_that_carries_only_some_jobs`).
