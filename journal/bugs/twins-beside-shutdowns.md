# Launchers that are started twice, beside shutdowns and cuts, can give up or wait for good

**Open, and not traced.** **Found by** `simulate-restarts --theme twins --followers --shutdowns`, on seeds beyond those of the tests.

| Seeds | The judge says |
|---|---|
| 5654, and 2664 with `--min-nodes` | A checkpoint was given up while its holders lived. In 5654 two launchers are told to end and hand their pieces to one heir, which is then cut off. The run fails, and says that the checkpoint is lost. |
| 7250, 10103, 10500 | A launcher never ended. |

The four seeds without `--min-nodes` also fail on the code from before that option, and before the split of `AttemptAgreement`.
