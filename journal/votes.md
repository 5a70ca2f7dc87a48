# Votes: why twin launchers cannot both run

Any two sets of N out of N + K node ranks overlap, and that was the whole argument that two attempts never run at once. It
fails once a launcher is started again while the old one is only cut off or paused: the rank that the sides share then has two
processes. [The bug](bugs/twin-launchers-run-on-both-sides-of-cut.md) showed on real ones, with status 0 on both sides.

A launcher that is started again is also a documented way to recover, at the same address or another, any number of times. So
the aim was a rule that is always safe, and refuses as few of those recoveries as it can.

## The options

`tests/restart/model_of_votes.py` searches every state of a small model, for each way to place the twins. The cells count the
placements in which two attempts run at once, or one is planned without news of the last that ran.

| Nodes + spares, twins, attempts, deaths | Node ranks, as before | The latest attempt's voters | Two steps, without waiting | Heirs always count | Chosen | Its states |
|---|---|---|---|---|---|---|
| 2 + 0, 2, 3, 1 | 3 of 3 | 3 | 3 | 3 | 0 | 782,196 |
| 2 + 1, 1, 3, 1 | 3 of 3 | 3 | 3 | 3 | 0 | 647,346 |
| 2 + 1, 2, 3, 0 | 6 of 6 | 6 | 6 | 0 | 0 | 1,305,000 |
| 3 + 0, 2, 2, 1 | 3 of 6 | 0 | 0 | 3 | 0 | 102,408 |
| 3 + 1, 2, 2, 0 | 6 of 10 | 3 | 3 | 0 | 0 | 670,540 |
| 3 + 2, 1, 2, 0 | 5 of 5 | 3 | 3 | 0 | 0 | 70,390 |

Searches with three attempts at three nodes, or with three twins, were stopped before they ended.

| Option | Verdict |
|---|---|
| A majority of the voters that the latest attempt chose | Unsafe. Some members learn of the new voters and others do not, and each group can find a majority. |
| A majority of the first attempt's launchers, for good | Safe, and the first plan. But those only die out: three nodes outlive one launcher that moves, however long the run, and two nodes none. Not built. |
| Leases, so that a launcher that is cut off gives up its vote by the clock | Needs a bound on pauses and on drift, which nothing else here does. Not built. |
| A lock outside the job | A service that users would have to run. Not built. |
| Voters that change in two steps, as in Raft's joint consensus | Chosen. |

## The rule

A **vote** belongs to a process. The **roll** lists the votes that count, and a plan's members must hold a majority of the newest
roll that its author has heard of. While an attempt runs, the launcher of node 0 moves the votes to those that are there now:

1. It publishes a roll that needs a majority of the old voters and one of the new.
2. Once every member shows that roll from within the attempt, it publishes one of the new voters alone.

The first step only asks for more, so anybody may adopt it at any time. The second is safe since a plan that still satisfies the old
voters shares a vote with this attempt. That vote's holder has the first step, and so the plan needs the new voters too. By
induction each plan shares a vote with the last attempt that ran, which has therefore ended, and whose checkpoint the plan knows.
That also replaces the old rule that K + 1 members must remember the job.

Ranks start only once all members have the second step. Otherwise a checkpoint could be confirmed, and then be stranded by a single
loss. It costs four messages in a row, and only in an attempt whose voters change.

**The first roll** needs all members of the first plan. A majority would not do: one member may give up on that plan and accept a
rival first plan with twins, while the others have started it.

**The number of voters is odd.** Of an even number, an absent launcher has no vote, or else a spare, or else the lowest node. Any N
launchers that were known are then still a majority, and four nodes without a spare outlive the loss of the machine that has
the first two. My first idea was a tie-break, but a change of its holder needs the same two steps, and leaving one out is the same thing.
A launcher that is only absent keeps its vote, or a spare could not help after a short cut.

Every status carries the roll. With 66 launchers on one machine, a keeper used 0.9 to 1.2% of a core while the job ran, against 0.7 to 0.9% before, in three
runs each. They started in 7.3 to 12.6 s, against 5.5 to 8.2 s, but under a load of 70 to 130 from other work, and with the probe of the data network too.

Nothing needs every launcher to vote. `elect` could pick five, if a plan's members include three of them.

## What proves a launcher dead

| Evidence | Proves |
|---|---|
| Silence, a reset or a refusal | Nothing. A cut or a firewall gives the same. |
| The same address, host name or machine id, with a new boot id | Nothing. A reboot looks so, and so does a copy of a machine that still runs. |
| The same boot and network namespace, and the port is free | That it is dead, but not what it did before it died. |
| The lock on a record that it kept on this kernel | Both. Chosen. |

I first took death to be enough. It keeps two attempts from running at once, but not a checkpoint from being lost. Let node 0 of two
be paused and replaced, and let the job confirm more checkpoints. Then launcher 1 dies and is started again, and the old launcher 0
wakes. The two have every vote, and restore the old checkpoint. That is the column "Heirs always count".

So the record holds the last attempt that the vote was in, and an inherited vote counts only beside a launcher that knows of that attempt.
It lies in shared memory, and is written before any other launcher hears of the change.

## A vote that outlasts a reboot

With that record alone, a crash of one machine of two ended the job. So it has a copy in `/var/tmp`, which counts only with the same host name, hardware addresses of the cards, and network namespace.
A copy of the machine needs other addresses to run beside it, and so finds no vote.

An `fsync` can take longer than a launcher may be silent, so the copy lags. Each status says what a successor might find, and three steps wait until that is current:

| Step | Else a successor could |
|---|---|
| A plan starts | Help to start another with a ballot that is no higher, or cast a vote that it has lent. |
| The old voters are dropped | Form a majority of the old voters beside one of the new. |
| Ranks start | Go back past their checkpoints, with a launcher that was replaced. |

No copy is as safe as a current one. So the first is written only once ranks have started, and a first attempt waits for no disk.

## Where no rule is safe

Cut a job of two nodes in half, and start the missing launcher again on each side. Each side sees exactly what it would see had the
other machine been lost. At most one of the two recoveries can therefore be allowed, and the roll allows that of launcher 0. The same holds
wherever the voters that are left are no majority: the others may be running behind a cut, with twins of these.

Only the operator can know better. `--predecessor-is-dead` lets a launcher cast its node rank's vote, and the old rule of K + 1 then
guards the checkpoint. Launchers name the option after 3 s of waiting, since at `--startup-timeout` the checkpoint goes with them.

A word that is untrue cannot be found out, since the side that gets it hears nothing of the other (`restart.KnownIssues.AnUntrueWord*`). A model that had not written this section checked it, and found
it right only for a machine that leaves no record.

Two cases stay outside any rule. If all of the job's nodes are started again, and neither hear of the run nor find [its trace](bugs/new-launchers-begin-afresh.md), they cannot be told from a new
job. And a copy of a running machine's memory copies the process, vote and all.

## What the simulator found

`--theme twins` starts up to three further launchers, and parts the machines at random. Its judge counts the attempts whose ranks are all alive.
In seed 3895 a launcher that had long been replaced gave up, and two twins took that for the end of the run, though they then heard
a node that was still in it. Such a node now cancels the news. Five other alarms were twins of all nodes that had heard the run
end or had never heard of it, which the judge of this theme now takes for a new job. One was the simulator's own: it credited a
machine's last message to the next twin there. After that, seeds 0 to 199,999 showed no violation in 940,000 faults.

## What a tester and a reviewer found

Both were models that had written none of it. The votes held. But the rules around them still took a node rank for a process.

| Find | Cause | Now |
|---|---|---|
| A checkpoint was called lost while its holder was paused or cut off | A loss was certain once every node rank had been heard, and a twin answered for the holder | A launcher remembers the processes that it ran attempts with. Each must be heard, have closed its port, or have an heir. One that was not there waits. |
| A replaced launcher ended the job | It heard all ranks, itself for its own, and the others followed it | Only a member of the newest attempt gives up for others. |
| Twins that had met the job began it afresh | They forgot the run once a node gave up, for the sake of a next run without an id | They never forget, and fail with that node. |
| The advised option restored an older checkpoint | It overruled the heir's record | It is void if any launcher knows of an attempt that none here was in. Statuses now carry the newest attempt heard of, which is such proof too. |
| A twin without a vote shut out the woken launcher, or the others each kept a different twin | The mesh kept whoever came first | Idle launchers first chose by one order, and now [hear both](hearing-twins.md). |
| The last line blamed a launcher that had been there | It had given up a moment sooner | The obstacle from before that is reported. |
| The successor of an interrupted launcher had no vote (`network.StrandedLauncher`) | The record went with any failure | It stays unless every member is known to have heard of the interrupt. |

I had been wrong to excuse the simulator's five alarms above. The exemption was set by any launcher's last word and never cleared, so it hid
real second runs (seeds 3032 and 3044), and the removal of either of two guards (seeds 1895 and 3895). The exemption and both guards are gone,
and two planted bugs forget a run when a node or a spare gives up. Only twins that have heard the job succeed or fail may begin another.
With that judge, 110,000 schedules showed no violation.

**The rule of K + 1 is not needless** under the operator's word. Take two nodes and a spare, with node 0 cut off. The other two go on and confirm
checkpoints. Then the spare dies, and machine 1 reboots and vouches truly. Launcher 0 sees just what it would had the spare died first. To tell
them apart the roll would have to drop a spare that is proved dead, and carry the number that is left. That [would not be enough](bugs/pair-does-not-outlive-reboot.md), and the manual lists the limit.
