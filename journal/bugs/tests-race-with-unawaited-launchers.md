# Tests looked for leftover processes while a launcher was still ending

**Found by** CI, which failed once in `network.UnusedLink` under AddressSanitizer: "processes were left behind".

**Cause.** A bug of the tests. That one waited for node 0's launcher alone, and the clean-up then demanded that no process be left.
The other launchers end by themselves a moment before or after. The same race was in `network.LostMachine`, and in tests that
killed a launcher and did not wait for its keeper.

**Fix.** The clean-up now fails every test that has not waited for each command it started, so the race can no longer hide.
That showed 27 tests. Those that lacked a wait got one, and the two network tests also demand that every launcher fails.
No limit changed, and the product is untouched.

**Cost.** None to the product. Those tests last until their launchers have ended.

**Test.** `LaunchTest.tearDown` in `tests/launch/harness.py`.
