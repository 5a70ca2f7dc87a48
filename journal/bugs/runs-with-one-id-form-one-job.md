# Two runs with one id, token and rendezvous can form one job

**Open.** No fix was tried.

**Found by** a model that read the manual, which stated it as a limit.

**How it shows.** One machine is at member 1 of a loop, and another at member 2. Their ranks exchange data, with status 0.

**Cause.** Launchers compare [only the run's id](../run-ids.md), since commands may differ by machine.

**Test.** The expected failure `known.runs-with-one-id-form-one-job`.
