# Slurm's commands ignored most of their variables (slurm-9, slurm-10)

**Found by.** A model tester of the Slurm commands.

**How it showed.** `scancel` ended running jobs despite `SCANCEL_STATE=PENDING`. A step ran in the wrong folder despite `SLURM_WORKING_DIR`. While mending it we found that `SBATCH_WAIT=0` waited.

**Cause.** Each command read a few variables in its own way, and nothing compared them with Slurm's manual.

**Fix.** `SlurmSyntax` holds one table for each command, in which an option is honoured, harmless, ignored with a warning, or refused. A variable names its option and shares its fate. `SlurmTool` applies the table before any command runs. Going through it also mended `--ntasks-per-gpu`, `--gres=none`, `--preserve-env`, `-o all`, `-o 0` and `SLURM_TIME_FORMAT`, and a step now refuses `--dependency`, `--begin` and `--hold`.

**Test.** `ManualNamesTest` requires a table entry for each long option and input variable in the pages of Slurm 22.05.8. It does not show that an entry is right. `test_choices.py` and `test_steps.py` try some on real peers.

**Cost.** A step now inherits its job's `--gpus`, so two such steps take turns unless they have `--overlap`. No real Slurm was run for these mends.
