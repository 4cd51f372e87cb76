# `scancel` returned while its job still ran (fronts-10)

**Found by.** A model tester of the clients.

**How it showed.** A job saved its work for 25 s after SIGTERM, and `scancel` returned after 15 s. The manual says that it waits, so `scancel ID; sbatch resume.sh` could overlap the two.

**Cause.** The pool holds its answer to a cancel for less than a Slurm job's grace. That answer counts the tasks that still run, and `scancel` dropped it.

**Fix.** Once all its cancels are sent, it reads those jobs until none runs. After 35 s, as with a silent peer, it warns and returns.

**Test.** `StandInPoolTest.scancelWaitsForAJobThatOutlastsThePoolsAnswer` fails without the fix.
