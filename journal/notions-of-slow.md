# Most of the failure detector's notions of "slow" are needed

**The problem.** `src/failure/` had eight predicates for slowness, each added for some failed schedule. The aim was one delay and one state for each path, read from `shm/links.hpp`.

**That source does not serve.** A link's delay is its sender's view, and comes with acknowledgments. Those stop at the halt, and wait in the very queue that is to be found.
The lease needs what any receiver of the job has seen, also after it has halted.

**What was tried.** Each rule was left out or merged with another, in 300 fresh seeds of twelve suites with slow networks. Those that seemed needless then had 2,500 together.
The replays caught hardly any of the changes that did harm.

| Change | Outcome |
|---|---|
| A congested job counts as news: left out | No change. It stays only because a shorter heartbeat shifts the schedules of three expected failures. |
| Late arrivals keep latecomers from being refused: left out | No change. **Deleted.** |
| Volunteering asks the lease's state, and not the present distance | No change. **Merged.** |
| The wait for a starved engine, on any slow network | 6 of 300 split in `starved_verdict`. |
| Floods are spared on any slow network | 1 of 6,000 split there. |
| No wait for a new queue after one late arrival | 16 of 2,500 healthy jobs ended in `hidden_queue_pause`, against 12. |
| No second queue for the echo | 7 of 300 ended there, against 1. |
| Heartbeats from before a halt are no news | 2 of 600 split on long paths. |
| No overload from lost probes, or one from mere distance | A replay fails for each. |
| No wait for a member that differs while datagrams come late | No split more, but 1% fewer verdicts were agreed. |
| An allowance for each hop at any distance; distant heartbeats are no hearing | No change. But they were made for delays of seconds, of which only 24 schedules ran, so they stay. |

**The decision.** The lease shows one `Slowness` in place of two flags, beside its one `queue()`. The aim is otherwise missed: the verdict still reads late arrivals, the long queue and the overflow by themselves.
