# A checkpoint belongs to a named job

A script may form several jobs, and skip some after a restart. The launcher must then answer each restore with the checkpoint,
with none, or with an error. Version 0.4.1 inferred the answer from command lines and their order. It took
[one fix](bugs/next-member-takes-checkpoint.md) [after another](bugs/skipped-member-passes-checkpoint-on.md), and still gave a
member the checkpoint of the interrupted one before it, if both differed only in a variable or in a file's contents. Such an
ensemble ran well without faults, so nothing warned its author.

## Options

Only the chosen one was built. Each other row names what the option would answer wrongly, and `restart.names` has those scripts.

| Option | Verdict |
|---|---|
| Infer more: the environment, a here-document | Each [has a working script](bugs/next-member-takes-checkpoint.md) that it would refuse. |
| Every job that checkpoints must have a name | Sound, but it breaks every released program with one job, which is nearly all of them. |
| The name alone, and no name is a name like any other | The smallest. But an unnamed member 1 finishes, a fault comes before member 2 checkpoints, and member 2 gets member 1's state. 0.4.1 refused that. |
| The name decides. For no name, what the launcher sees must also be equal. | Chosen. |
| The same comparison for named jobs | A job whose argument is `log.$LANDFALL_RESTARTS` would be refused with no way out, though the user has said which job it is. While it is unfinished, only the program is compared. |

The comparison covers the command lines, the job's turn among those with the same ones, the program, the folder and the input
file, and whether the checkpoint's job had finished. 0.4.1 used the first two to conclude that a job came later, and could start
afresh. Now a difference gives only `mismatch`, whose remedy is a name. So most of `checkpoint/registration.cpp`, which reads
those facts, has stayed. Without it an unnamed member with its own folder, input file or program would get the state of a skipped one,
which 0.4.1 refused.

## A second job under one name

That is an error, with or without a fault, so an ensemble that lacks names fails at its second member.

My first plan stopped there, and was wrong. The error made the rank exit, and the launcher restarted the job, as it still does after a crash. The script skips
member 1, and member 2 is now the first with that name: it would restore member 1's last checkpoint, and exit with 0. The check
would have caused the fault that it is there to prevent. So the error also marks the checkpoint, and no job can have it.
`test_an_ensemble_without_names_or_with_one_fails_without_any_fault` holds that.

My second wrong guess was that a name should always be enough. I ran five members that differ in one variable, under a script that
skips the finished ones, with each rank killed at a random moment in one of five starts:

| Names | Runs | Ended with 0 | Runs in which a member had a wrong result |
|---|---|---|---|
| One each | 25 | 25, after 19 restarts | 0 |
| None | 25 | 0 | 0 |
| One for all, as `--job` gave a script | 25 | 0 | 3 |

None of the misnamed runs ended with 0 only because five members always left two to collide. With two members and a fault between them, a
reviewer (a model) got member 1's finished checkpoint in member 2, and status 0.

A script skips finished members far more often than interrupted ones, so one name for all was worse than none. Now a named job that had finished
must be equal in its command lines, folder and input file too. That does not help these five, which are equal. To refuse a finished job's
checkpoint always, as without a name, would help them, but a named model that is run again after a fault in its plot must get it.

An unnamed job that calls `restore` and never checkpoints gets none, as before, so a model and its tools need no names while nothing
fails. A second job with a name is refused at its restore, since it may expect the first one's state.

## No name for a whole script

`landfall run --job sea -- script` named every job of the script at once, so the easy way to give a name was less safe than none.

| Option | Verdict |
|---|---|
| Refuse a finished checkpoint, as without a name | No script could then outlive a kill between a member's end and its mark. |
| Answer it with none | Right for both, but the finished member would begin afresh in silence, behind a confirmed checkpoint. |
| Warn beside the option | The wrong answer stays on the easy path. |
| Remove `--job`, and refuse a launcher that has `LANDFALL_JOB` and may restart | Chosen. A name is now written beside the program that it names. |

A script that itself gives two members one name can still get the wrong checkpoint after a fault between them, where no name would have been refused.
That restart looks the same as the first member's own, which must get it. Such a script fails on every run without a fault.

## Ranks of different jobs

The manual's first script skipped a member by a mark for each rank. An independent tester (a model) killed one shell before its `touch`. After the
restart, ranks of members 1 and 2 formed one job, and exchanged data until a restore compared their names. Now the names travel with the first
gather, and such ranks do not join. That error may use restarts, since one cures it if a rank's script went on after a crash.

The script now skips a member once all ranks have marked it. Each rank looks before it joins, and marks appear only after the job, so all ranks see the same.
A rank removes its mark before it runs the member again, or a kill could leave a full set of marks beside a half-written result.

A refused restore or checkpoint used every restart and a spare, and the launcher said only "exited with status 1". It now prints the refusal, and does not restart if a
rank exits or aborts before any job has joined or checkpointed since. A crash still restarts, since the program may have handled the refusal.

## What no rule can prevent

Two jobs have one name, or none and the same command line, program, folder and input file. The first is interrupted before the
second has asked for anything, and the script then skips it.

```sh
for m in 1 2; do [ -e began$m ] && continue; touch began$m; MEMBER=$m ./model; done   # S
LOG=log.$LANDFALL_RESTARTS ./model                                                    # T
```

In both scripts the first attempt has one process, which checkpoints and is killed. In both, the second attempt has one process
that differs from it in one variable, asks for a restore, and runs to its end. T must get the checkpoint, since it is a plain
script with one job. S must not. All that the library can observe is the same, at the restore and afterwards, so any rule answers
both alike. The variable may as well be a file's contents, or nothing at all. Only refusing T, which is the second option above,
would close it.

With a third member, S fails there, since two jobs then checkpoint in one attempt. And S fails on every run in which its first
member is not interrupted. The manual states the misuse.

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

It costs one allreduce of 16 bytes and one request to the launcher, once for each job that checkpoints.
