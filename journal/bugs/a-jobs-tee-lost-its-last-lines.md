# A job's `tee` was killed with its last lines (caller-7 of 0.9.0)

A model tester of clients found it.

**How it showed.** A script began with `exec > >(tee log)`. It succeeded, and both files lacked their end.

**Cause.** Slurm jobs have `kill_leftovers`, which killed the filter at once.

**Fix.** Such leftovers get one second to end by themselves, as with the shortest grace period, and are then killed with no blame.

**Cost.** A task that leaves a server behind holds its slots for a second more, and is charged for it.

**Test.** `test_a_filter_of_a_scripts_output_writes_its_last_lines` in `test_meanings.py`.
