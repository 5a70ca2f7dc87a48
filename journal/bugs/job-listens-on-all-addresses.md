# A job on several cards listened on all of a machine's addresses

**Found by** a model that read the manual, which stated it as a limit.

**How it showed.** With `--interface e1,e2`, `ss` listed the job's UDP ports under `0.0.0.0`, so the management network reached them too.

**Cause.** One socket served all rails.

**Fix and cost.** Those of [the stuck card](stuck-card-ends-job-with-fixed-ports.md). An address that two named cards share now counts once.

The launchers' echoes had the same fault, and now have a socket on each card of `--interface`. Without that option the job may use any card, and echoes are how it finds out which, so they are answered on all.

**Tests.** `restart.partings.Echoes`, and `test_a_job_listens_on_no_other` of `network.OwnCards` and `network.OwnCardsOfIpv6`.
