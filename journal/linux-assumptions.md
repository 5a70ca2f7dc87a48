# What the core assumes about Linux

The core was read against the man pages (Debian 12) and two places in the kernel's source:
`udp_send_skb` in net/ipv4/udp.c of a 5.x tree, and `inode_newsize_ok` in fs/attr.c. Where a mismatch
could be provoked, a test was written first and failed. Tests are in tests/system.

## Mismatches

| Assumed | Linux does | Seen as | Now | Test |
|---|---|---|---|---|
| Sending descriptors to a live peer succeeds | `ETOOMANYREFS` once the *user's* descriptors in flight pass the sender's `RLIMIT_NOFILE`, unless it is privileged (unix(7)) | "ranks never reached the engine" after 10 s. 1,024 ranks send 2,048, and the usual limit is 1,024. Root never sees it. | Both sides retry | ManyRanks |
| A memfd is only memory | `ftruncate` obeys `RLIMIT_FSIZE`, and sends `SIGXFSZ` | Every rank killed under any usual `ulimit -f`, by the sparse private area | The area shrinks to fit. A heap beyond the limit is an error. | Limits |
| Address space is free | `RLIMIT_AS` counts holes, and the engine maps all its ranks | Found by reading | The areas take a quarter of the limit | Limits |
| `UDP_SEGMENT` works on any route | `EIO` without checksum offload or under IPsec. `EINVAL` for 64 full segments where the kernel counts the headers too. | Found by reading: trains are lost for ever while single probes pass, so nothing times out | The socket stops making trains | calls.fickle_kernel |
| Descriptors 0 to 2 are open | New descriptors take the lowest free number | The heap could become stdout | They are plugged during start-up | Startup |
| Printing to stderr cannot fail | `fmt::print` throws on `EBADF`, `EPIPE` and `ENOSPC` | A `system_error` from `Job()`, and it could come from a destructor | `log_line` | Startup |
| Received descriptors arrive | At `RLIMIT_NOFILE` they are dropped, with `MSG_CTRUNC` | Found by reading: an error whose text was "ok" | It names `ulimit -n` | none |
| Threads start | `EAGAIN` at `RLIMIT_NPROC` | Found by reading: signals stayed blocked in the rank, and the engine waited for its lanes for ever | A start-up error | none |
| `dladdr` gives an absolute path | It gives the path as loaded | Found by reading: no engine after a `chdir` | Resolved on loading | none |

For `ETOOMANYREFS` there were three options. Raising the rank's limit changes the user's program,
and the hard limit may be as low. Retrying on the same connection can deadlock: an engine serves one
connection at a time, while the descriptors that block it wait in its own backlog. So a rank that is
refused closes its connection and queues again.

For refused trains, a warning that named `LANDFALL_OFFLOAD=off` was all there was. That leaves a
hang as the default on such routes. Probing the route at start-up would miss routes that differ by
peer, so the first refusal decides. It is tested with a preloaded `sendmmsg`, not on such a route.

## Assumptions that hold

- `sendmmsg` sends a prefix and loses the error of the message after it, so each round starts with
  that message. It takes at most 1,024 messages a call, which is the same case. `EINTR` and `EAGAIN`
  are retried. `ENOBUFS` from the queue is not even reported without `IP_RECVERR`, and is a loss.
- An unconnected socket without `IP_RECVERR` gets no ICMP errors, so a dead peer fails no read.
- A train has at most 64 segments and 65,507 bytes, and 192 of the 1,024 iovecs allowed.
- A pidfd becomes readable when its process has ended. A stopped process does not count, which is
  why ranks also advance a word.
- The futexes are not private, so they work across mappings. The wait compares the word atomically,
  and every caller takes an early return or `EINTR` as a reason to look again.
- `fallocate` can be interrupted, so the heap is reserved in slices and each is retried.
  `Startup.SignalsInterruptNothing` sends a signal every 0.2 ms through a whole job.
- The engine needs no signals, so the mask that `posix_spawn` passes on does no harm. It closes all
  other descriptors of the rank.

## Still open

- The control thread writes its rare log lines with a blocking call. A stderr pipe that stays full
  for the silence limit would make the node look silent.
- `cpu_set_t` holds 1,024 cores. On a larger machine start-up fails with "cannot list the cores".

## Found in the same reading

| Fault | Now |
|---|---|
| A flush or a collective waited until *nothing* was in flight, so another thread's stream of puts held it for ever | It waits for what was posted before it |
| The library's thread blocked on the session's lock, so a slow `wait_until` condition looked like a pause | It only tries the lock |
| The patience for a leaving member ran from the start of the wait. After 12 s in a barrier, a lost decision could abort a healthy job. | It runs from the news of the leaving |
| A member that released an empty plan and then left hung the others | They abort the job |
| A plan whose buffer was freed wrote into the next buffer at that place | Allocations have serial numbers |
| A dissenter below a child hid behind the child's first voter: "8 bytes on rank 0, but 8 bytes on rank 4" | The dissenter is named |
