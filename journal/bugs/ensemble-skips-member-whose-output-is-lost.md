# Under `--hosts`, an ensemble skipped a member whose output was lost

**Found by** an independent tester (a model).

**How it showed.** A host's connection fell silent after a member's last checkpoint. The script marked the member as done, the spare skipped it, and the status was 0.

**Cause.** `landfall finished` did not wait for the output to reach the command.

**Fix.** It waits, and says no if the output is lost.

**Cost.** A round trip to the command for each question.

**Test.** `restart.deputies.Receipts`.
