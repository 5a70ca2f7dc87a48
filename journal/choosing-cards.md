# Choosing the cards

## The problem

A job took one card: the named one, the one that reached the rendezvous, or the one with the default route. An independent tester (a model)
found MPI twice as fast with two cards, and the preload on a management card without a word. Machines with only IPv6 could run nothing.

## Which cards join the nodes

| Option | Verdict |
|---|---|
| Trust equal subnets | Every machine with Docker has 172.17.0.0/16, and a cable may be in the wrong switch. |
| Give the transport every card, and let it drop the dead ones | The job has one MTU and four rails, so a useless card would cost both. Data would also go to addresses that may be strangers'. |
| Every node asks every other | The square of the nodes, and as many ARP requests at once. |
| Every node asks node 0 | It would answer 1,023 nodes on each card. |
| Each node asks its two neighbours in a ring | Chosen. On one subnet, reach is transitive. A single dead pair is left to the transport. |

Named cards are not probed. The user has said what they join, and a card that is down at the start can then come back.

A node must answer while it waits in the next gather, so a thread does. To count time would take a neighbour that starts late for a dead
network. So a network fails only once that neighbour has answered 20 questions on another, which takes 0.1 s. That was the whole rule at first.
But ARP asks again only after a second, and to miss the one fast network costs far more than a wait. A network that is better than all that
have answered now gets 1.5 s.

The engines' ports moved into the gather of the ranks' ports, and the offers took their place. So start-up still has four gathers, and a fifth only with a probe.
Whole runs of `landfall bench barrier --steps 1` in network namespaces on 16 cores, old and new in turn, in ms:

| Nodes × ranks | Cards | Before | After |
|---|---|---|---|
| 2×2 | One | 112, 106, 101, 103 | 109, 103, 100, 104 |
| 2×2 | Two | 101, 105, 102, 131 | 109, 113, 124, 132 |
| 2×2 | Two, and one joins nothing | 108, 109, 103, 102 | 215, 209, 209, 209 |
| 16×4 | One | 194, 179, 194, 176 | 189, 195, 162, 198 |
| 16×4 | Two | 179, 189, 191, 193 | 193, 213, 170, 171 |
| 16×4 | Two, and one misses a node | 178, 190, 180, 196 | 290, 288, 294, 292 |

## Which of those

Speeds are the drivers' own figures. To measure them would slow every start, and the transport measures anyway. A slower card is left out, though it
could stand in for a dead one: a management network would lower the MTU, and its owner did not ask for the load.

## The launchers

With the engines on two cards, the launchers still had one address each. A launcher that has lost node 0 cannot tell how the job ended, and
with restarts its machine gives way. So they tell each other their further addresses.

- A new connection replaces the old only once it has got through. To give up the old one first would turn a short outage of all cards into a loss.
- A refusal at a further address proves no death, since that address may be another machine's.
- TCP resends nothing through a card that is down, so silence counts as well as resends. Idle connections are probed every second, where it was two.

At first a restart took whatever joined the nodes at that moment. A fast switch that boots for 10 s would then leave the job on the management network
to its end. To wait without a limit would stop a job that could run. The launchers now wait half of `--startup-timeout`, since a job without a checkpoint ends after the whole.

Two things went wrong in tests. When the card died just as the job ended, a launcher left with its farewell still behind it, and the others waited 60 s.
It now takes the detour first. And the quicker probes let a firewall reset both of a pair's connections. The guest then called a stopped launcher 0 twice,
by address and by name, which filled its listen queue in `network.StoppedLauncher`. The call by name now waits 3 s.
