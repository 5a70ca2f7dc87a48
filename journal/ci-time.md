# The time that CI takes

`.ci/run` took 28 minutes on 32 cores, and the aim is 15 from a fresh clone without caches, with no test dropped and no fault
test changed. Its stages ran in turn, and lint alone took 330 to 546 s.

The figures are of `9e31a9b`, on 32 virtual cores of an AMD EPYC. Other work kept the load between 45 and 150, so they are
processor seconds, or come from a model. Tests that spin use more processor time on a quiet machine than they did here.

## Where the time went

| Work | Processor seconds |
|---|---|
| Builds: `default`, `asan`, `tsan`, `fuzz` | 1,960, 2,670, 1,430, 320 |
| clang-tidy 22, 450 files | 3,140 |
| Simulators: `default`, and `asan` from a third of its tests | 400, about 2,500 |
| `install.git_url`, which builds the library again | about 400, estimated |

The other tests are bound by the cores that they claim with `PROCESSORS`, and not by those that they use. The default suite took
388 s, and claimed 12,100 core-seconds of the 12,400 that there were.

| Tests | Cores claimed, on average | Used: `default` | `asan`, a third | `tsan`, a quarter |
|---|---|---|---|---|
| `faults` | 4.5 | 0.6, and 0.9 at a load of 35 | 0.7 | 0.9 |
| `system` | 2.7 | 0.5 | 0.7 | 1.0 |
| `mpi`, `mpich` | 6 | 0.8, 1.9 | | |
| `restart` | 1.2 | 0.7 | 0.6 | 0.9 |
| `network` | 1.2 | 0.3 | 0.4 | 0.6 |
| `launch` | 1.4 | 0.2 | 0.4 | 0.4 |

## Lint

The guess was that the static analyzer took most of the time. It took a third. The rest went to matching system headers,
whose findings are then thrown away. clang-tidy 22, which Debian 12 also has, skips them.

| File, in seconds | 14 | 14 without the analyzer | 22 | 22 without the analyzer |
|---|---|---|---|---|
| `src/cli/main.cpp` | 25.3 | 19.1 | 7.9 | 2.5 |
| `src/failure/control.cpp` | 16.8 | 9.0 | 12.7 | 3.7 |
| `tests/unit/connection_test.cpp` | 14.5 | 9.9 | 8.2 | 3.4 |
| `tests/system/plans_test.cpp` | 11.7 | 8.5 | 6.1 | 3.1 |

That halves it. To see that no check is lost, both versions read two large files of GoogleTest, and a file of bugs for the
analyzer. Version 14 had 1,253 findings from 55 checks.

- Version 22 missed 34 of `modernize-deprecated-headers`, which now skips headers unless an option is set. It is set.
- `readability-redundant-member-init` now also flags `T member{};`, which GCC's `-Wextra` demands where designated initializers
  leave the member out. No option turns that off, so `.ci/tidy` has the check for constructors as a query. It finds the same three.
- One of the analyzer's checks has a new name. Seven findings of four checks are gone, such as `sizeof(M) <= sizeof(Buffer)` in a
  template. All four checks are still on.

Checks that are newer than 14 are on, apart from those that the code does not pass, which `.clang-tidy` lists.

## Builds

Nothing paid, so the flags are as they were.

| Tried under `asan`, on three to six files | Compile time | Why not |
|---|---|---|
| A precompiled header of the standard library and fmt | 6 to 11% less, and 30% for a tiny file | About 10 s of CI, and it hides missing includes. Instantiation and code generation dominate. |
| `-Og` | 17 to 40% less | Slower code would change the timing of the fault tests. |
| `-g0` | No clear gain | |
| Calls in place of inline checks | 9 to 17% less | Slower code, as with `-Og`. |
| Clang | 17 to 38% less | GCC's sanitizers would go untested. |

A simulator is 9.5 times slower under `asan`. Shorter allocation stacks and a smaller quarantine saved 1% and 8%.

## The schedule

A model replays CTest's choices with the default suite's durations, which it stretches by 1.2 for sanitizers, and by 3 for their
`system.calls` tests on a plain network. It leaves out the simulators and the `RUN_SERIAL` tests.

| Timed tests of `default`, `asan` and `tsan` | Seconds |
|---|---|
| In turn, on 32 cores each | 780 |
| The same, with claims of 2 for most faults and for system tests that wait, and of 4 for MPI | 597 |
| Those claims, side by side on 14, 9 and 9 cores | 643 |
| Those claims, side by side on 22, 14 and 14 cores | 393 |

The last was chosen. A test cannot claim less than one core, so only shares that add up to more than the machine can use what
waiting tests leave. The model then has 22 cores busy on average, and 32 in its worst 20 s. Larger shares would take the slack
that timed tests need. At a load of 80, `faults.far_target` failed under `asan` in a run that kept no output, and at 60 so did `system.Limits`
without a sanitizer. The tests that judge milliseconds keep their claims of 8, and `system.Limits` now runs alone.

| Not chosen | Why |
|---|---|
| Compilers and lint under `SCHED_IDLE`, beside timed tests | By estimate it is no more than a minute faster. They would share caches, disks and sibling threads with those tests, and with the kernel's autogroups a priority counts only within one session. |
| One CTest schedule for all presets | It needs a generated copy of every test, and a property that the copy lost would weaken a test unnoticed. |
| Lint only for changed files, fewer faults under sanitizers | They check less. |

The model's sum is about 855 s: 10 to configure, 400 for the 12,800 processor seconds of the first table, 393 for the timed tests,
30 for the serial ones and 25 for the fuzzers. A new machine also has to install packages.

## The first whole run

On a quiet machine and with empty caches, the builds and the tests that only compute ended after 377 s. The timed tests of `default`, `asan` and `tsan` then took 415, 396
and 497 s, with none failing from the load, so `tsan` got 17 cores in place of 14. The serial tests and the fuzzers took 57 s.
The model had missed one thing: clang-tidy did not finish one new test in seven minutes, since a trait built 200 initializer lists for each type.

## Caches

They save up to 9,500 processor seconds, or 300 s, on a second run. The key of a clang-tidy pass hashes the output of
`clang -frewrite-includes`, which keeps comments, macros and skipped branches, and looks up each header anew. After a pass, each of
these made the file fail as it should: a bad name in a header, an unused macro, a `NOLINT` that was overwritten, a new header that
hid an old one, a changed and a new `.clang-tidy`, and another `-std`. A second clone hit both caches.

## The presets in turn

Three presets side by side made CI refuse three of four changes: tests that judge times failed now and then. The model had counted cores, and missed that Linux gives each session an equal share of them.
The fault tests share CTest's session, while the launchers' tests have one for each launcher. So the fault tests starved on a machine that seemed to have room.

The presets now run in turn, and in each the tests that judge times run before the rest. That gives up the aim of 15 minutes, for about 30.
