# Without restarts, a reset connection between launchers failed the next `Job`

**Found by** an independent tester (a model), part: the fixes of failure detection.

**How it showed.** A firewall answered with resets for 1.6 s while the ranks read their input. Their first `Job`
failed, though the launchers had long been in touch again.

**Cause.** A broken connection closed all gathers for good. In 0.4.0 an idle connection sent nothing, but the
new keep-alives drew the reset.

**Fix.** A launcher that returns gets the answer that it missed, and repeats its part if node 0 lacks it. A gather
gives a launcher up only after a while.

**Cost.** Ranks that are joining learn of a killed launcher [after 4.5 s](joining-ranks-learn-late-of-killed-launcher.md), and not at once.

**Test.** `launch.rendezvous.Losses` (`test_of_a_connection_fail_no_gather`).
