# Restarts: where checkpoints lie, and how launchers agree

Killing one rank of Brinewave threw away the whole run. The aim was a first new step within 2 s of a
crash at 16×16 with 8 MiB a rank, a checkpoint for at most 1.5 times one send, and no host that the
job depends on. All figures are from one virtual machine of 32 cores.

## Where a checkpoint lies

| Option | Passes over the bytes, besides the send | Verdict |
|---|---|---|
| The launcher receives them over a socket | 2 copies of both pieces, in one thread | Not built. |
| Memory files of their own, filled from staging buffers | 3 copies, and 6 times the state | Not built. |
| The rank's private memory, whose file the launcher holds open | 1 copy, with the checksum in the same pass | Chosen: 1.34 to 1.38 times the bare send, in five runs. |

The price is that the launcher holds the whole heap too, so it punches out all but the pieces when the
ranks are gone. That runs on other threads, or a large node would miss its heartbeats.

## What a restore does

The first version read each piece into new memory and then made an ordinary checkpoint of it. That was
short, and a crash cost 4.8 s. I had guessed that the network would dominate. It was new pages: this
machine hands out only a few GiB a second, whatever the number of cores.

| Change | Until joined | Restore | First step ends |
|---|---|---|---|
| First version, default heap (16 GiB in all), 2 runs | 3.5 to 3.8 s | 0.9 to 1.1 s | 4.8 to 4.9 s |
| Intact copies stay where they lie, 2 runs | 2.9 to 3.4 s | 0.6 to 0.7 s | 3.6 to 4.0 s |
| And `--heap 1MiB`, 5 runs | 0.6 to 0.9 s | 0.6 to 0.7 s | 1.3 to 1.6 s |

The restore still reads 6 GiB, since it checks both copies and then fills the arrays. It could check its
own copy while filling them, but a damaged piece would then have changed the arrays.

## The default heap

With the default heap a crash cost 3.6 and 3.7 s. A profile had a third of all samples in `fallocate`, mostly
waiting for the locks of the kernel's page lists: freeing four million pages cost nearly as much as taking them.

| Option | Figures | Verdict |
|---|---|---|
| Huge pages, through `MADV_COLLAPSE` | 2 GiB on 8 cores: 0.07 s to take and free, against 0.25 s. But 0.5 to 1.1 s if the memory had been free for 3 s, probably since the host had taken it back. | It would slow most starts. |
| A rank takes over its predecessor's heap | Not built. | A process that SIGKILL does not end could write into the new attempt. |
| The launcher keeps old heaps as a pledge, which ranks trade for pages | Not built. | A second account of memory, for each rank and across attempts. |
| Reserve in the background | Not built. | The next crash still pays for the freeing. |
| Reserve the default heap as it is allocated | 1.3 to 1.6 s | Chosen. |

Start-up still checks that the heaps fit, and `allocate` votes on its pages, so no store can fail. One thing is
lost: memory that something else takes after the start now makes `allocate` fail. A `--heap` says that the program
needs so much, and is reserved at once as before. It therefore still costs the 2.2 s.

## A dead engine

A killed engine cost 6.9 s, against 3.7 s for a rank. Its ranks knew at once, but only engines raised alarms.
An earlier alarm alone would have been slower still, since the verdict waits up to 4.6 s for any node that was heard lately.

| Option | Verdict |
|---|---|
| Launchers tell their ranks to give up | Survivors would have no common verdict, which breaks P6. |
| Launchers tell their engines | It would cover a node whose processes are all killed, but only under `landfall run`, and no machine that is really gone. Not built. |
| The engine's ranks send an obituary, and the verdict leaves their node out | Chosen: 1.4 to 1.5 s, as for a rank. P6 does not bind that node, and it is left out just as a silent one is. |

Where another alarm comes first, the dead node is a member, and the verdict takes until its deadline as before.

## The collectives of a checkpoint

A checkpoint had come to cost 1.49, 1.52 and 1.59 times a send. It took five collectives, and a small one costs
about 7 ms at this size. Two only told the keeper a size that seldom changes, and the checksum. Without them it is 1.20 to
1.46 in five runs, whose sends took 62 to 83 ms. The two changes were not timed apart. The rest is the one copy.

Steps between checkpoints seemed 3 to 4% slower in three runs. They followed a large transfer, and those that they were
compared with did not. With a transfer before both, they differ by 4% at most, and were the faster in four runs of five.

## Who decides

| Option | Verdict |
|---|---|
| A star, with an election when its centre is lost | Fewest connections. But finding the next centre costs a timeout for each dead candidate, and the election is a second protocol. Not built. |
| An outside store, such as etcd | A service that users would have to run. Not built. |
| A mesh in which each launcher repeats its whole state | Chosen. Any message may be lost, and there is one kind. |

The mesh costs N² connections. With 66 launchers on one machine, a keeper used 1.4% of a core
at two heartbeats a second, and uses 0.7% now that they come once a second. A restart took 0.8 s. 258 launchers on
one busy machine did not start within 45 s, with 66,000 handshakes and heartbeats four times a second
while forming. Both were since made to scale with the job, but that size was not tried again.

While all ranks are in a job, a launcher's silence ends nothing: TCP backs off under congestion that the
engines ride out. That left a launcher that is paused alone holding the job for ever, once its socket was
full. A rank now aborts if its launcher takes nothing for the silence limit.

## Which checkpoint

"The newest that is whole" is wrong. With both holders of a piece gone it falls back to an older one, and
passes that off as current. "The newest known to be confirmed" is wrong too, since every rank may be killed
between the commit and telling its launcher. What a launcher does know is the newest checkpoint that all
its ranks stored. A confirmed one was stored everywhere, so the least of these over the last attempt's
members is never too old, and is on every one of them. If it has a hole, that is an error.

A spare cannot tell a reboot from its first start, yet with 2 nodes and 1 spare it must count towards the
K + 1 that remember. It counts once it has seen all N members run one attempt. Seeing that they had
*accepted* one is not enough: they may since have accepted a plan that named its former self.

## What the simulator found

Together they broke about one schedule in 10,000. No real run showed either.

- One member saw all accept the first plan and started. The others had given up on it, and accepted and
  dropped a second. Only one launcher then counted as remembering, and nothing could start. A launcher now
  keeps the plans that it gave up, and adopts one that another has started.
- A spare that woke from a pause took stale statuses for the present, found a piece missing and ended the
  job. A loss now counts only if it lasts 3 s, with every launcher that is not gone heard after that. My
  first two tries at this were wrong as well: one kept the time of a "loss" that a spare saw while the job
  ran, and one counted a launcher that had been heard and was absent again.

After that, 200,000 schedules (seeds 0 to 199,999) with 940,000 faults showed no violation.

## TLS

The home-made handshake mixed the token with an X25519 secret, so a recording was useless for guessing.
TLS 1.3's pre-shared keys lose that, because the first message carries a hash of the key. The fabric is
trusted not to be tapped, so scrypt (8 MiB) only makes guesses dear. Asking for a peer's certificate on the
listening side breaks OpenSSL's handling of such keys ("session id context uninitialized"), so only the
caller asks, which is what keeps out a listener with a certificate and no key.
