# `doctor` found room for a heap that a ulimit ruled out

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Under `ulimit -v` or `-f` of 500 MB, `doctor --heap 1GiB` said `ok`, and every such job failed. 0.4.0 had it too.

**Cause.** It looked only at free memory.

**Fix.** A heap beyond either limit is a `FAIL` that names it.

**Cost.** `doctor` exits with 1 for such a heap. Jobs are untouched.

**Test.** `launch.one_machine.Commands`, `test_doctor_fails_when_a_ulimit_holds_no_heap`.
