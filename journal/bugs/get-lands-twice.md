# A get stored some bytes twice, and so undid a later store

**Found by** a developer (a model), who looked for [the same mistake as in puts](small-put-lands-twice.md).

**How it showed.** A rank started a get of two words from another node, polled them until both had come, cleared them, and then
waited for the get. After 6 of 1.1 million gets they were full again. The manual promises the bytes only once the transfer is done, but
within a node the same program was right.

**Cause.** Replies landed by `memcpy`, whose head and tail may overlap. So did the copy out of staging, which another thread may be watching.

**Fix.** Both use the copy of puts, which stores each byte once.

**Cost.** Within the cache that copy runs at about half the speed.

**Test.** `unit.Endpoints.AReplyStoresEachByteOnce` and `unit.StagedGet.StoresEachByteOnce`.
