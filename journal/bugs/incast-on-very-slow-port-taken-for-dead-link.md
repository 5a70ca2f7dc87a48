# Dozens of senders to a port of 2 Mbit/s with a short queue take a live link for dead

**Open.** It is what [the fix for faster ports](incast-on-shallow-port-taken-for-dead-link.md) leaves.

**Found by** the author of that fix (a model), who ran its script at lower rates.

**How it shows.** 39 nodes put to one, whose port slows to 2 Mbit/s with room for 6 kB. The job ends with "has not
answered full-size datagrams". At 5 and 10 Mbit/s it goes on.

**Cause.** By arithmetic, the senders' full probes alone fill the port, and after 2 s of silence they are five times
what it takes. The pacer does not hold them back, since a path that drops them must be found in time.

**Tried.** Scattering the probes took the longest silence of 23 simulated senders from 6.6 s to 3.5 s. Sending no data
to a silent peer as well gained nothing sure.

**Left to try.** Let the receiver say that full-size datagrams of other senders do reach it, and thin the probes then.

**Test.** `known.incast-on-very-slow-port-taken-for-dead-link`, which is expected to fail.
