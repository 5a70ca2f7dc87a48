# A job on several cards listens on all of a machine's addresses

**Open in part:** the launchers' echoes for restarts still do, as do those of a start without `--interface`.

**Found by** a model that read the manual, which stated it as a limit.

**How it showed.** With `--interface e1,e2`, `ss` listed the job's UDP ports under `0.0.0.0`, so the management network reached them too.

**Cause.** One socket served all rails.

**Fix and cost.** Those of [the stuck card](stuck-card-ends-job-with-fixed-ports.md). An address that two named cards share now counts once.

**Test.** `test_a_job_listens_on_no_other` of `network.OwnCards` and `network.OwnCardsOfIpv6`.
