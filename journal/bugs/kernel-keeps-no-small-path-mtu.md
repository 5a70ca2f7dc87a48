# A path of under 1,280 bytes ended a healthy job on Linux 7.3

**Found by** `network.PathMtu`, in 7 of 7 runs on that kernel.

**How it showed.** Once a router's MTU fell to 600, the job ended with a dead link.

**Cause.** The library learnt a path's MTU from the kernel's route, after a send had been refused. That kernel takes none under 1,280 from
ICMP, whatever `min_pmtu` says, and shows `mtu lock 1280`. So datagrams of 1,280 bytes left, and vanished.

**Fix.** Each socket sets `IP_RECVERR`, and takes the MTU from the ICMP error itself. A search below 1,280 was not built: a path that drops
that size in silence counts as dead, and the judges of P4 rest on that.

**Cost.** The kernel now reports every ICMP error, and fails the socket's next call with it, whichever peer that is for. So each failed
call empties the queue of errors and is made again. Without that, a dead peer cost healthy ones datagrams, and kept its thread from sleeping.
A call that succeeds costs no more.

**Tests.** `network.PathMtu`, unchanged, and `unit.SocketBesideDeadPeer`. Two of the latter's four cases fail if the queue is not read.
