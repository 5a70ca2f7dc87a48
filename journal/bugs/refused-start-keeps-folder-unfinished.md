# A job that was told to take a name left its folder unfinished for good

**Found by** an independent tester (a model).

**How it showed.** It got a name and finished, but `landfall finished` still said that a job with no name had not.

**Cause.** The first try had claimed the folder before it checked its input.

**Fix.** It checks first.

**Cost.** None.

**Since then.** A job with a folder [needs a name](../job-names.md), and its input is not looked at. `restart.owners.Members` holds that.
