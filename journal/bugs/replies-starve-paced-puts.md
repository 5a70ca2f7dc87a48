# On an overloaded link, some calls never got their turn

**Found by** a test written for the [other forms of starvation](small-puts-starve-large-put.md).

**How it showed.** With endless gets and puts over a link of 200 kB/s with next to no queue, some flow finished
nothing in 30 s in over half of 200 random mixes.

**Cause.** The pacer admits one piece at a time. A connection offered it its replies first, so its own calls
waited for as long as the peer kept asking. Connections also took turns in a fixed order, so the link dropped
the same peer's piece each time, behind another's large one.

**Fix.** Under the pacer, replies and a connection's own trains alternate, and each pass begins with a random
connection. One that has waited for the window keeps its place until the pacer lets it send. Without the random
order, 5 of 100 mixes still failed.

**Not shown.** Replies that fill the outbox might starve puts and notices in the same way. Paths of 40 and 120
ms with 32 MB of gets out did not show that, and nothing was changed for it.

**Cost.** Under the pacer, replies give every other turn to the connection's own trains, and each pass draws a random number.

**Test.** `Starvation.RepliesLeaveSomeOfThePacersRateToPuts` and
`StarvationBySeed.EveryFlowGetsAShareOfANarrowLink`.
