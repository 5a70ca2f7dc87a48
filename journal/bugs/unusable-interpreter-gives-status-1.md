# An interpreter that may not be executed gave status 1

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** The manual gives 2 for a program that cannot be run.

**Cause.** Only "no such file" counted as the program's fault.

**Fix.** So do the other errors of `exec` that concern the path or the file.

**Cost.** None.

**Test.** `launch.one_machine.BadInput` (`test_an_interpreter_that_may_not_be_executed`).
