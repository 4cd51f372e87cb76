# Snakemake and submitit misread our Slurm (tools-3, tools-4, tools-5, slurm-14)

**Found by.** Model testers of tools and of the Slurm commands.

**How it showed.** `snakemake --cluster sbatch` succeeded with half an output after a peer died. `--slurm` could not use a lane with a path of over 20 characters. submitit gave up on a job that waited for memory. `DerivedExitCode` hid a failed step.

**Cause.** Only one of Snakemake's ways to start a job was kept from being requeued. Accounts were cut to their column, and `sacctmgr` did not list the short names that `sbatch` takes. submitit takes `SUSPENDED` for an end. The field held the script's code.

**Fix.** No script that starts a job of Snakemake is requeued by default. Columns of accounts grow to fit, and `sacctmgr` lists both names. A suspended job is `RUNNING`. The field is empty, as the pool keeps no steps.

**Test.** `test_no_job_of_snakemake_starts_twice`, `test_tools_read_whole_accounts` and `test_no_code_is_made_up_for_the_steps` in the trials, and `StandInPoolTest`.

**Cost.** Plain `--cluster` waits for ever for a lost job, as it does for any killed one. Only allot's own commands show a suspension.
