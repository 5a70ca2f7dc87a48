# A failed job on an older library exited with 0

**Found by** an independent tester (a model), part: operator.

**How it showed** A program that had kept the library of 0.3.0 ran under the launcher of 0.4.0. A rank stopped
without leaving, and the status was 0.

**Cause** Two requests had gained a field, nothing carried a version, and a request that the launcher did not
know only closed later start-ups.

**Fix** Each gather carries the library's version, and the launcher refuses another by name, on the board that
old ranks read too. Any request that it cannot serve fails the job.

**Cost** A program must load the launcher's version of the library.

**Test** `restart.versions.Versions`: `test_a_launcher_refuses_another_library`.
