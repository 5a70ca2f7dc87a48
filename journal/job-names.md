# A job that checkpoints has a name

A script may form several jobs, and skip some after a restart. A folder may be given to several. Each restore must then be answered with the checkpoint,
with none, or with an error. For three versions we inferred the answer for jobs without a name, and each guess brought new cases.

## Options

| Option | Verdict |
|---|---|
| Infer it from command lines and their order (0.4.1) | It took [one fix](bugs/next-member-takes-checkpoint.md) [after another](bugs/skipped-member-passes-checkpoint-on.md), and still gave a member the checkpoint of the interrupted one before it. |
| The name decides, and no name is a name like any other | An unnamed member 1 finishes, a fault comes before member 2 checkpoints, and member 2 gets member 1's state. |
| The name decides. For no name, all that can be seen must be equal (until `fd5331a3`). | That was the turn, the program's build ID, the working folder, the input's path and bytes, and how each script had ended. It needed a watch on standard input from before `main`, and a launcher that read ahead in its pipe. The look at the input alone caused bugs such as [this](bugs/no-inotify-refuses-job-without-input.md), [this](bugs/piped-input-of-5-kb-ends-restartable-job.md) and [this](bugs/upgrade-disowns-checkpoint-of-piped-input.md). Members that [differ in a variable](bugs/unnamed-member-takes-skipped-ones-checkpoint.md) still passed. |
| Compare variables too | [Built, and taken out](#comparing-variables-built-and-taken-out). |
| Every job that checkpoints has a name | Sound, but it breaks `landfall run --max-restarts 3 -- ./model`, where nothing is in doubt. |
| The same, except for the launcher's own command without a folder | Chosen. |

We had rejected a required name because it breaks released programs. That weighed the wrong costs: the break is loud, comes at the first restore, and takes one option to mend,
while the wrong answer was silent and came only after a fault. The change removed about 580 lines of `src/launcher` and `src/checkpoint`.

## The launcher's own command

The launcher compares the sender of a request, as the kernel gives it, with the process that it started for that rank. So `exec` keeps the exception, and any `fork` ends it.
A rank cannot tell by its parent, since the launcher also adopts orphans.

Such a program can still form several jobs. So the first unnamed job that restores takes the empty name, even if it gets nothing, and a second is refused.
If another job joins after an unnamed one has finished, no restart gets that checkpoint, since the program may skip the first. A restart of the first looks the same, and is refused too.

A folder has no exception, since nothing ties one `landfall run` to the next.

## What is still compared

Only to refuse: the number of ranks, the arrays, the programs' file names, a second job under one name in an attempt, and the command lines where the job has no name or had finished.
An unfinished named job may change them, or one whose argument is `log.$LANDFALL_RESTARTS` would have no way out.

`--job` had been removed, since it names every job of a script at once, and so was less safe than no name. No name is no longer a choice there, and most runs have one job, so it is back.
One name for a whole script fails on every run without a fault. Under `--max-restarts` the launcher sees the second job. With only a folder, each claim has a number for its `landfall run`,
and a job is refused what has come to its end under the same number. The ranks' own marks used to refuse that, and without them the second member restored the first one's state.

## Stored runs

Old folders keep their format. The fields about input and paths are written empty and ignored, but for one bit: they also told whether the writer takes a write lock.

A run that was stored without a name lies in `_unnamed`, where no job looks any more. To adopt it unasked would be a guess. So every job that has no checkpoint of its own is refused beside it,
with the line for `--resume-as`. That holds for a finished one too, or Brinewave, which now names itself, would compute it again without a word.

Brinewave's name is the same for every sea. Its checkpoint holds the grid and seed, so another sea is refused after the restore, and the folder's run stays unfinished.
A name made of those would refuse sooner, but users would have to look it up for `--resume-as`.

A program that names itself could not be renamed, since `--resume-as` took only its own name or none. It now also takes the only unfinished job. It takes no finished one of another name, which may be an earlier member.
The refusal for another number of ranks advised that command too, which could not help, and then locked out the old line. `restart.owners.Advice` now follows each refusal's advice.

## A second job under one name

That is an error, with or without a fault, so an ensemble with one name fails at its second member.

My first plan stopped there, and was wrong. The error made the rank exit, and the launcher restarted the job, as it still does after a crash. The script skips
member 1, and member 2 is now the first with that name: it would restore member 1's last checkpoint, and exit with 0. The check
would have caused the fault that it is there to prevent. So the error also marks the checkpoint, and no job can have it.
`test_an_ensemble_with_one_name_fails_also_after_a_restart` holds that.

My second wrong guess was that a name should always be enough. I ran five members that differ in one variable, under a script that
skips the finished ones, with each rank killed at a random moment in one of five starts:

| Names | Runs | Ended with 0 | Runs in which a member had a wrong result |
|---|---|---|---|
| One each | 25 | 25, after 19 restarts | 0 |
| None | 25 | 0 | 0 |
| One for all, as `--job` gave a script | 25 | 0 | 3 |

None of the misnamed runs ended with 0 only because five members always left two to collide. With two members and a fault between them, a
reviewer (a model) got member 1's finished checkpoint in member 2, and status 0.

A script skips finished members far more often than interrupted ones. So a named job that had finished must have equal command lines. That does not help these five, which are equal.
To refuse a finished job's checkpoint always would help them, but a named model that is run again after a fault in its plot must get it.
To answer it with none would begin a finished member afresh in silence, behind a confirmed checkpoint.

## Ranks of different jobs

The manual's first script skipped a member by a mark for each rank. An independent tester (a model) killed one shell before its `touch`. After the
restart, ranks of members 1 and 2 formed one job, and exchanged data until a restore compared their names. Now the names travel with the first
gather, and such ranks do not join. That error may use restarts, since one cures it if a rank's script went on after a crash.

The script now skips a member once all ranks have marked it. Each rank looks before it joins, and marks appear only after the job, so all ranks see the same.
A rank removes its mark before it runs the member again, or a kill could leave a full set of marks beside a half-written result.

A refused restore or checkpoint used every restart and a spare, and the launcher said only "exited with status 1". It now prints the refusal, and does not restart if a
rank exits or aborts before any job has joined or checkpointed since. A crash still restarts, since the program may have handled the refusal.

## What no rule can prevent

Two jobs have one name. The first is interrupted before the second has asked for anything, and the script then skips it.

```sh
for m in 1 2; do [ -e began$m ] && continue; touch began$m; MEMBER=$m ./model; done   # S
LOG=log.$LANDFALL_RESTARTS ./model                                                    # T
```

In both scripts the first attempt has one process, which checkpoints and is killed. In both, the second attempt has one process
that differs from it in one variable, asks for a restore, and runs to its end. T must get the checkpoint, and S must not. All that the library can observe is the same,
so any rule answers both alike. Without a name both are now refused. With one, the user has said that it is one job, and the manual makes that a rule.

## Comparing variables: built, and taken out

A second look (by a model) found two gaps in that argument. T may lawfully get an error, as `./model log.$LANDFALL_RESTARTS` does. And one
kind of S passes without a fault: a worker that takes one member from a queue in each run.

So we let the launcher compare each rank's starting variables, and the bytes of its input. S was then refused, and told which variable differed. But:

- So was every sound script with `$(date)`, `mktemp`, a flag for resuming or the attempt's number in a variable or a here-document.
- Such a job learnt of it only at its first fault, and without a folder it then lost its checkpoint. To refuse it at its start, we would have to refuse every script that sets a variable.
- Two of our own tests of sound programs failed: one that numbers its ranks anew, and one that runs under debugging tools.

That harms more runs than the bug does, which needs a script that breaks the manual. Narrower rules would only guess: members are numbered from 0 like attempts, and those that differ in a parameter begin with equal arrays.
So S can be refused, but not without refusing T.

## The name

It has 1 to 64 letters, digits, `.`, `_` or `-`, and begins with a letter or digit. So it can be part of a file's name with room for a
suffix, is never `..`, hidden or taken for an option, and needs no quotes. `Job::set_name` is for a program that forms its members in
a loop, since Fortran has no standard way to set a variable.

Each checkpoint carries a hash of every name that has had one in the run, 8 bytes each. That tells a name whose checkpoint was
replaced, which gets `mismatch`, from one that never had any. A collision can only refuse.

It costs one small allreduce and one request to the launcher, and for no name one more of each, once for each job that checkpoints.
