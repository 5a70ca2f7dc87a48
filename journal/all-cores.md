# A lane for each core

## The question for separate machines

On one machine, a lane for each core is up to 1.7 times as fast as one for four cores. On tunnelled links more lanes
[were slower](sixty-four-machines.md). Which part costs there: the spinning, the connections, or the bytes in flight?
Veth has no tunnel that competes for cores, so only machines can tell. Sixteen of 8 cores give few peers and many.

A second question followed: is the design that was built from those answers no slower there than two lanes?
