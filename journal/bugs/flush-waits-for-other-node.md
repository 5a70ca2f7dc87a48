# A flush waited out another node's pause

**Found by** an independent tester (a model), part: transport.

**How it showed.** While a large get from a paused node was open, the lane sent no large put or get to any other
node.

**Cause.** Within a train, requests were checked only against their connection's window. Their replies took the
whole uplink's window.

**Fix.** Each request is checked against both. The [turn beyond the window](small-puts-starve-large-put.md)
covers several paused nodes.

**Cost.** A lone get has half of the uplink's window, as a lone put has.

**Test.** `Starvation.AGetFromAPausedNodeDelaysNoPutToAnother`. Its first three forms passed without the fix:
the requests had no credit, or the window had outgrown them.
