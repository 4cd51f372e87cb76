# `sbatch` misread scripts in silence (field-10)

**Found by.** A model tester of everyday work.

**How it showed.** A body with Windows line ends under a Unix header counted 0 for 2. The tester's leads added `#SBATCH` lines that were dropped, a bare `--job-name` that swallowed the next line, folders named `~` and `$HOME`, and a `--begin=01/02` that began at once. Another tester saw `aftercorr` on a plain job cancel every element.

**Cause.** Only two lines were looked at for their ends, and all directives were read as one line.

**Fix.** Mixed line ends are refused, as a carriage return may be meant there. Each directive stands alone, one that is not read gets a warning, and such folders are refused. A day that has passed is next year's. `aftercorr` on a plain job waits for that job.

**Test.** `test_a_script_that_would_be_misread_is_refused_or_warned_of` and `test_elements_can_follow_a_plain_job` in the trials, and `SpellingsTest`.

**Left as it is.** A `BASH_ENV` that prints does so before the job's id, as for any command that is a bash script.
