# At a cold start a sender waited for a timer to ask for credit

**Found by** the simulator's `prompt` suite, seeds 200600034 and 204400169.

**How it showed.** On a perfect network nothing moved for 6 to 9 ms.

**Cause.** A connection raised its demand in a turn in which it sent nothing, and later took the peer to know of
it.

**Fix.** It remembers how much of its demand a piece or a probe has carried, and asks if that is too little.

**Cost.** With the other fixes of starvation, `overhead` 1 went from 9.5% more datagrams than blocks to 9.9%.

**Test.** `sim.prompt.cold_start`.
