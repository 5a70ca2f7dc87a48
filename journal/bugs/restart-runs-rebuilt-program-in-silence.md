# A restart ran a program that had been built anew

**Found by** an independent tester (a model).

**How it showed.** A model was built again with other physics while it ran. After a kill the run was half of each, with status 0.

**Cause.** Each attempt opened the program by its path, and a checkpoint knew its program only by name.

**Fix.** A launcher keeps its command's file open, and runs that if the name has since passed to another. That cannot cover scripts, libraries and launchers that start later. So the hash of the ranks' programs also takes in their builds: the linker's build id, or else the code, of the program and of the libraries that it is linked with, and the text of a Python script. A restore by another build is refused, also at another size, and when the job goes back to the disk.

**A second tester** (a model) got past the first fix with a job of only some ranks, and with a Python script that changes its folder or has no `.py`. The launchers now keep such a job's hash too, and a script is Python's first file, in `PWD`. Before any checkpoint, the kept file ran beside the new build of a launcher that had returned, so the launchers now keep each job's hash from its first restore. Until then, all ranks take the name's file. An edit between a script's start and its join still goes unseen.

**A checker** (a model) found two false refusals in that by reading. After `python3 -um model`, `-` or a folder, the output passed for the script. And two components under one `--job` name were taken for two builds at their first start.
A job of only some ranks is now compared from its first checkpoint on. **Open:** a restart of such components is still refused, since the launchers keep one hash for a name. The way is to key it by the folder too.

**Left out.** The system's libraries, and those that are loaded on demand, differ between machines for good reasons. Input files, shell scripts and imported Python modules are not checked. A new run from the folder may have a new build, as before.

**Cost.** A spare with a build of its own is refused. A refusal ends a checkpoint that is only in memory.

**Test.** `restart.rebuilds.Rebuilds` and `restart.unheld.Restarts`.
