# Launchers that handed on their pieces over a slow link were taken for lost

**Found by** an independent tester (a model).

**How it showed.** 16 members shared 100 Mbit/s, and got SIGTERM beside a spare. 15 left without an heir.

**Cause.** Each leaver kept 4 MiB in flight, whatever the link's speed. Its statuses waited behind those for longer than the silence limit, and the heir dropped what it had.

**Fix.** A leaver keeps in flight what the heir has taken in the last 0.3 s, and 16 KiB more.

**Cost.** The window takes eight round trips to reach 4 MiB. By reading, it stays at 16 KiB if a round trip takes over 0.3 s.

**Test.** `restart.room.SoleHeirs`.
