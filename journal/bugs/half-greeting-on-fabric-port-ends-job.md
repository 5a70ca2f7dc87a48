# Half a greeting on a fabric's port ends the job

**Open in part:** for providers other than `tcp`, whose connections anybody on the fabric can open.

**Found by** an independent tester (a model).

**How it showed.** A caller without any key sent 32 bytes to a lane's TCP port, and the job ended with "lane 0 ... has been stuck for 3s".
A plain port check leaked a descriptor, and made the lane spin.

**Cause.** libfabric's `tcp` reads a greeting with a blocking `recv` on the lane's thread, and 1.17 takes the end of the stream for a stale `EAGAIN`.
It also trusts a whole greeting, which can replace a peer's connection.

**Fix.** The engine defines `listen`, `accept`, `connect`, `send` and `recv`, and libfabric binds to those (`tcp_gate.cpp`). A connection begins
with the job's key, and libfabric reads nothing from a caller without it. `TCP_DEFER_ACCEPT` leaves silent callers with the kernel.
Under SYN cookies the kernel passes them on, and a lane then keeps at most 16.

Sockets that do not block would not have been enough, since a stranger's bytes would still reach the provider's parser.
A filter by address would admit every user of the job's machines.

**Cost.** 16 bytes and a few system calls for each connection, and one look at a table for each `send` and `recv`. `FI_TCP_IO_URING` is turned off.

**Test.** `fabric.Strangers`.
