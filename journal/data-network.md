# When only the ranks' network fails

Launchers talk by TCP, often on a management network. Engines talk by UDP, on the one that `--interface` names. When only the second
failed, the launchers saw nothing wrong, and ran the job again on the same machines. An independent tester (a model) found three forms:

| Fault | Before | Now |
|---|---|---|
| The data switch is down for 50 s, with two restarts allowed | Each attempt waited 20 s and used a restart. The job ended with every copy alive. | One restart |
| Two data cables are pulled in turn, with two spares and three restarts | The first cost 24.5 s and two restarts. The second ended the job beside a free spare. | 4.4 s and one restart each |
| One pair of nodes loses UDP | Three restarts were used in 46 s. | One restart with a spare. Without one, the launchers wait. |

The times are from single runs of four nodes in network namespaces, on a busy machine. Pulling both cables of a machine cost 3.7 and 3.9 s.

## The options

| Option | Verdict |
|---|---|
| Replace the machine that the ranks blame at once | Of two nodes, each blames the other. After a switch's outage the blame is arbitrary. A dead pair may let the job form, and fail each time at the first all-to-all. |
| Only stop counting attempts that do not form | Each still takes 20 s, and starts the program. It does not help the pair. |
| Launchers probe the data network, and believe every silence | A firewall may pass only the ports of `--port`, and a rank's wrapper may choose another interface. A healthy job could then never restart. |
| They probe all the time | N² datagrams a second during the job, for what matters only after a failure. |
| They probe between attempts, and believe the silence of one that answered before | Chosen, with the first two for where the probe knows nothing. |

The planner already left out launchers that do not hear each other, and waited if too few remained. A dead link on the data network is
one more input to that. A launcher says that it is idle only once its probe has ended, so a plan never rests on half a result, and no
further round of messages is needed. The probe ends with the last echo, or after 20 tries in a second.

## Attempts that do not form

The probe knows nothing behind such a firewall, or of a cable that was dead from the start. If ranks then report that a node went
unheard before any of them had joined, the attempt is **excused**: the next has the same number of restarts, and the blamed machine
gives way at once. A rank that exits or hangs before it joins still uses a restart, since that may be the program's fault.

Without a checkpoint, excuses last for `--startup-timeout` from the first. Later attempts count again, so a network that never worked ends the job.

My first version let each launcher decide alone. With datagrams lost one way, the mute node heard all the others and joined, so its launcher
found no restart left and ended the job. A launcher whose ranks saw silence and stored nothing now waits for the others' word.

A plan may also be accepted and never start, as when two members have just lost each other. That used a restart, and is now excused too. Only
node 0's word counts, since it gives the start: another member may hear of a rank's quick failure before it hears the start.

## Doubtful links

An independent tester (a model) found that a link that was dead from the start used two restarts. It had never answered, so the probe knew nothing, and
the ranks could join around it, so nothing was excused. A machine that dropped datagrams of over 300 bytes cost two as well, since the probe's had 24.

| Option | Verdict |
|---|---|
| Believe a link that has never answered | A firewall on the probe's port would stop a healthy job. |
| Probe with 1,280 bytes alone | The engines also live on a path of 552 that ICMP names, where the probe's fragments may be dropped. |
| Excuse every silence before the first checkpoint | A job without checkpoints would never use a restart for a lost machine. |
| Ask in both sizes. Believe the smaller, and avoid the links that fail the larger, or never answered, where a plan can | Chosen. A wrong doubt costs a spare's turn, and never the job. |

The first attempt must run on the job's own nodes. If it ends in silence with no checkpoint and a doubtful link, and a spare can avoid that link, it is excused.

## Several dead links

An independent tester (a model) cut the links 1-2 and 4-5 of seven nodes with two spares. The launchers waited without end, in three runs of three. The planner
always dropped the launcher with the most dead links, and among equals the last. That made 2 and 5 go, which held both copies of a piece.

| Option | Verdict |
|---|---|
| Among equals, keep the last holder of a piece | An earlier choice may already be the wrong one. And to drop the launcher with the most dead links may take more spares than there are. |
| Try every choice | The choices double with each spare, and a coordinator plans again and again during an outage. |
| Search in the old order, and reverse a choice that leaves too few launchers or pieces, up to 256 times | Chosen. It finds the old plan where there was one, and tries all choices for up to seven spares. It does not weigh votes, which others can lend. |

Once, the restart also kept the pair that the ranks had blamed. A dead link counted as the explanation of the silence, so the first that the survey found could end it
before the other was reported. Only a lost machine explains a silence now, or one that no coordinator reaches.

## An outage without end

Launchers first gave up after `--startup-timeout`, and so dropped a checkpoint whose holders all lived and heard each other. A switch may take longer than a minute to boot.
They now wait without a limit if they hold a checkpoint and could run but for the data network, and say so once in each such period. Behind a firewall
that hides it from the probe, they try again without a limit. An operator can end a waiting job, but cannot bring back a dropped one, and schedulers have time limits.

With retries that never run out, the simulator's jobs finished even with the probe's findings ignored, and that planted bug went uncaught. The simulator
now also forbids an attempt across a link that is known to be dead.

A launcher that is not heard still ends the wait after `--startup-timeout` if the job needs it, since nothing shows that it lives.

A firewall that comes during the job looks like an outage, so with `--port` the launchers [try an attempt now and then](bugs/firewall-on-probes-waits-for-ever.md).
