# `remove_output` removed what a symbolic link pointed to

**Found by** an independent tester (a model), before any release had the call.

**How it showed.** With `latest -> ../results`, `remove_output("latest")` deleted the folder `results`, and left the link. `rename_output` moved it likewise.

**Cause.** Both calls resolved their paths as `register_output` does, to the file itself.

**Fix.** They refuse a link, as source or as target. Which of the two the program means is not guessed.

**Test.** `test_a_bad_call_changes_nothing` in `tests/output/test_registered.py`.
