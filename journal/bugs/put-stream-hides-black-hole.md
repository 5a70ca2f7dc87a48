# A stream of puts hid a path that drops large datagrams

**Found by** an independent tester (a model), part: transport.

**How it showed.** On a path that drops large datagrams without ICMP, a large transfer hung beside a steady
stream of smaller puts.

**Cause.** Any arrival of over 256 bytes reset the count of futile resends, and only a probe looked at that
count.

**Fix.** Each piece also counts its own losses. Eight in a row take the path one step down, whatever else has
arrived, and that is looked at before each resend.

**Cost.** Heavy loss can now be taken for such a path while other pieces arrive. The guess expires.

**Test.** `Starvation.AStreamOfSmallerPutsHidesNoBlackHole`. The tester's script was lost, so the bug was shown
anew with this test. A form in which only trains vanish did not hang. On real processes, a get of 8 kB beside a stream of smaller
gets hung for all of 8 s before the fix, and took 0.1 s after it. The same with puts hung only in the unit test.
