# A job whose fabric took no write ran on UDP without a word

**Found by** a model that read libfabric's manuals: `cxi` offers writes with completion data, but answers them with ENOSYS. A stand-in showed it.

**Cause.** A refused write is offered again, since it may only lack a route. Meanwhile the link's data takes the detour, which never ended.

**Fix.** Each engine's first card writes to itself at start-up, and must see that write land within 5 s. The engine also sets the variables that `cxi` and `efa` need, by their manuals.

| Other options | Why not |
|---|---|
| End the job at a write's ENOSYS | It misses a card that is always busy or drops writes, and may come long after the start. |
| Write to a peer | One dead link at the start would end a job that a detour can save. |
| Try `tcp` too | Its write would take the loopback device. A port without a route at the start must not end the job either. |

**Not covered.** A card that reaches itself and no other node still takes detours, as after any dead link.

**Test.** `fabric.OtherCards`.
