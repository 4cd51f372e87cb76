# The resident JVM shared limits that each command had alone (client-3, client-4 and caller-18 of 0.9.0)

Model testers of clients found these.

**How it showed.** Under `ulimit -v` of 4 GiB, the resident died in mid-command. Under `ulimit -n 1024`, beside some 300 `sbatch --wait`, each further command stalled for 10 s. Under `ulimit -t`, 200 such waits used up its CPU time, and all failed.

**Cause.** It reserves a larger heap than a command does, and admitted any number of calls.

**Fix.** None starts under a finite limit on address space, data or CPU time, which deletes its watch of its CPU time. It declines a call at once if it has too few descriptors for it, and that command starts its own JVM. The count follows from the limit. A fixed count, or declining every `sbatch --wait`, would give a workflow with hundreds of waits a JVM for each, even where the limit is ample.

**What is left.** Commands still share a heap of 2 GB.

**Tests.** `test_none_is_started_under_a_limit_that_commands_would_have_to_share` and `test_it_declines_the_calls_for_which_it_has_too_few_files` in `test_resident.py`.
