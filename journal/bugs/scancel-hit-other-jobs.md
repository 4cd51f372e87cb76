# `scancel` cancelled jobs that were not named (slurm-4, slurm-5)

**Found by.** A model tester of the Slurm commands.

**How it showed.** `-A batch` also emptied `research/batch`. A name with a comma hit the job that bore its first half. `-M other ID` and `-u OTHER --me` hit jobs too.

**Cause.** `scancel` shared the filter of `squeue`, which takes lists, and matched every lane with that ending. `sbatch` had a stricter rule of its own for accounts.

**Fix.** `SlurmCluster.laneOf` turns a name into one lane for all commands, or refuses it. In `scancel` a name is compared whole, the last of a repeated filter counts, and a list is refused. So are another cluster's name, also for the changes of `scontrol`, and two users. It now takes `12_[1-9%2]`, which `squeue` prints.

**Test.** The three tests of `scancel` in `allot-slurm/trials/test_choices.py`.

**Cost.** `scancel -t PD,R` used to work here, and now needs two calls.
