# A lost request for credit was not repeated

**Found by** the control of the script for [small puts](small-puts-starve-large-put.md), which failed once on a
busy machine. It did so in one of six runs on the release before, too.

**How it showed.** Under 5% loss, with twelve puts out to each of 46 nodes, most runs had a node that got nothing
for as long as the others were served. In about one run of 30 it was the target of the large put.

**Cause.** A connection counted as waiting for credit only in a turn that the windows had admitted. Each refused
turn stopped its timer, and each admitted one started it afresh, so the probe that asks again was never due.
The first guess, a fair but slow share of a shrunken window, was wrong: counting each node's puts showed zeroes.

**Fix.** A connection that has asked, and has neither a grant nor anything out, keeps waiting through such turns.

**Cost.** A connection that waits for credit now sends the probes that were being put off.

**Test.** `Starvation.ALostRequestForCreditIsRepeatedThoughTheWindowIsMostlyFull`.
