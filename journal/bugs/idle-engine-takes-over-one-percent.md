# Where wake-ups are costly, an idle engine with eight lanes takes just over 1% of a core

**Found by** the project itself: `system.footprint.large` failed on an idle virtual machine with 32 cores.

**How it shows.** Two of four engines took 1.00 and 1.03%, where the manual promises under 1%. Three more runs gave 0.85 to 0.95%, and three
of c26480a 0.84 to 0.94%, so no later fix caused it. On two cores, which seldom sleep, c26480a took 0.38%.

**Cause.** The engine wakes 62 times a second, half of its allowance, but on a cold core each wake-up takes about 150 µs. A profile has two
thirds of that in the kernel. Each lane wakes every 0.3 s to show that it is not stuck, and with four lanes the engine took 0.62 to 0.67%.

**Tried and failed.** Leaving out the control thread's nap when at most one heartbeat is due. That saved 7 wake-ups a second and no
time: 0.81% against 0.83%, the means of four runs each beside other work.

Letting all lanes wake at the same moment gained nothing either. A longer sleep alone would put off the error for a stuck lane by as much.

**Fix.** A lane that has slept for 0.3 s sleeps on. The control thread reads its state in `/proc` as often, and vouches for it while it is asleep and has not been called.
Otherwise it rings the lane, which must then show itself. With 16 lanes an engine took 0.74 and 1.01% before, and 0.64 and 0.65% after, in alternating runs.

**Test.** `system.footprint.large` asserts 1%, and has no expected failure any more. `system.IdleLane` stops such a lane.
