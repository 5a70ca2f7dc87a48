# Coordinators: restarts without a full mesh

## The problem

With `--max-restarts` each pair of launchers had two TLS connections. 64 launchers took 31.8 s of CPU to start, against 2.9 s without restarts, and 258 had never
started. After a cut of 1.7 s all called each other again, and the handshakes kept them from their ranks until the attempt failed.

One side of a handshake costs about 3.5 ms here. Most of that is in OpenSSL's arithmetic, since this machine's configuration prefers P-384. The product leaves
that choice to the machine. A full mesh of 258 has 132,600 sides, or 460 s of CPU, and no tuning brings that into 10 s of 16 cores. So the number of connections had to fall.

## The options

| Option | Verdict |
|---|---|
| A few launchers relay every status to all | Few connections, but each launcher still reads N statuses for each change. Not built. |
| A tree or a hypercube that merges statuses | No launcher is busy. But it must be repaired in just the faults that it reports, and a plan needs all statuses in one place anyway. Not built. |
| Five voters, as in Raft, and the rest obey | The loss of three machines ends a job of any size, whatever its spares. The manual promises any 32 of 66. Not built. |
| K + 1 fixed coordinators for K spares, so that any N launchers include one | Needs no search. But spares for a rack of 64 would bring 65 coordinators. Not built. |
| A few coordinators count the votes, and every launcher keeps its own | Chosen. |

The [rule of votes](votes.md) is unchanged. Its model has no network, so it covers any choice of who hears whom. Node 0 hears every member itself before it starts a rank or moves
a vote, as it always did. So roles need no election, and launchers that disagree on them lose only time.

| Coordinators | CPU to start 64 | To start 258 |
|---|---|---|
| All | 31.8 s | Not tried |
| 5 | 8.3 s | 37 and 38 s |
| 3, chosen | 6.3 s | 27 to 33 s |

Three leave two after the loss of any quarter in a row, and one is enough. Jobs of up to six launchers keep the full mesh: followers would save a fifth of its connections at most.

## What a follower cannot hear

| It needs to know | From |
|---|---|
| That all members have accepted | Node 0's history |
| That a member has failed or is lost | A coordinator's phase. One whose own ranks have finished has none to show, so it also tells the worst trouble that it hears of. |
| That the job has succeeded | A coordinator's phase. A follower never concludes it from the few that it hears. |
| Whether to go on waiting, and what to say at the end | A coordinator's outlook. Each keeps its own clock, or a coordinator that is started again and again would hold it for ever. |
| That an attempt ran after it had started, which `--predecessor-is-dead` relies on | Node 0 lists its incarnation, and every member repeats the list. Node 0's word alone could rest on old statuses. |

Dead links between followers are the one thing that no coordinator sees. To probe all pairs at each restart would cost 265,000 datagrams at 258, and as many for each try
during an outage. So followers probe only the spares that step in, unless the ranks met a silence that nothing explains.

## What went wrong

| Guess | Finding |
|---|---|
| One connection for both directions would halve the handshakes. | A process that is killed with unread input resets its connections, and a reset may be a firewall's. Its death would then never be proved. Not built. |
| A search for stand-ins is too rare to cost anything. | In an outage every launcher searches. With five coordinators and ten further calls at a time, 258 took 23.4 s to join after it, and 365 s of CPU. With three, two calls at a time, and none while a coordinator's machine answers, 3.4 s and 40 s. The changes were not timed apart. |
| The launcher with the most dead links should give way. | A coordinator has 257 links and a follower 3, so four dead cables made all coordinators go. Those that have lost most of their links now go first. |
| A spare that gets node 0 has the usual 5 s to hear all members accept. | Its handshakes take 2 s at 258. The limit now grows with the job. |

The simulator found four bugs, all with `--followers` and none of safety.

- A stand-in waited for an earlier run to end, and a launcher of that run waited since the stand-in did.
- A launcher that had lent its vote had the attempt's tag, so followers waited for it to tell how the attempt had ended.
- A dead link to a spare passed for the explanation of a silence, and the next attempt ran across another dead pair.
- Two spares with dead cables failed to probe a third launcher, which was dropped in their place.

It passes statuses on as objects, and so missed that the cure of the first was left out of their encoding. With the full mesh it also met the manual's limit on a restore that renews
its checkpoint (`--theme twins`, seed 14315 at the time). That is older than this design, and [has been fixed](bugs/restored-checkpoint-disowns-earlier-copies.md).

## Two coordinators that hold one piece

An independent tester (a model) killed the three coordinators of 12 nodes and 4 spares. They were 5 ranks apart, as the copies are, so the checkpoint was lost. That broke no promise about racks: the two
are as far apart as any holders. But the manual offers a restart after the loss of all coordinators, so one now moves by up to two ranks where it would share a piece. To move the copies instead would shorten the run of neighbours that may be lost.

## What it costs

`src/launcher/restart` grew from 4,700 lines to 5,400. The aim was fewer, but every rule for twins, loops and endings stayed, and each needed a form for followers.

A follower's connections, and its work while the job runs, do not grow with the job. Its memory does, and its work for each attempt: it gets all addresses, members and votes.
It must be able to stand in or to run node 0, and it passes on the census of all ranks anyway.
