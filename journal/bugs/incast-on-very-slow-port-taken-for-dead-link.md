# Dozens of senders to a port of 2 Mbit/s with a short queue took a live link for dead

**Open.** It is fixed for dozens of senders. With over a hundred it still shows at times.

**Found by** the author of [the fix for faster ports](incast-on-shallow-port-taken-for-dead-link.md) (a model), who ran its script at lower rates.

**How it showed.** 39 nodes put to one, whose port slowed to 2 Mbit/s with room for 6 kB. The job ended with "has not
answered full-size datagrams".

**Cause.** A queue that is full by bytes has room for a small datagram long before it has for a large one. A capture showed over half of the
small probes passing, and 1 to 15% of the full ones. The first guess had been that the probes alone filled the port, but most of it was data, which
even the pacers' least rates keep above what it takes. Such a queue delays nothing, so nobody took it for an overload.

**Fix.** Full probes are numbered. One that arrives after four or more were lost is a sign of such a queue, and signs that go on for 0.4 s make
the job overloaded. Its links are then judged as behind a long queue. A dead link gives no sign, and a healed one gives all in a moment.
Of 200 simulated jobs 122 had ended, and 1 does.

**Tried.** Scattering the probes, which was kept, and sending no data to a silent peer, which gained nothing sure. Counting the losses of small
probes: they fall to 5 to 15% while the full ones still starve, which is too near to mere chance. A share of lost full probes in samples of 16 came
too late where few arrive, and left 8 of 24.

**Cost.** While any port overflows so, the error for a dead link elsewhere comes up to 6.5 s later.

**Left.** 144 lanes at 2 Mbit/s. In the 3 s in which a link gets all its probes, those of all lanes are ten times what the port takes, and one in a
hundred passes. Fewer probes would not bring a lane more answers, and a longer test would put off the error for every dead link in an overload.

**Test.** `sim.shallow_port.1`. `sim.shallow_port.job_ends` expects what is left.
