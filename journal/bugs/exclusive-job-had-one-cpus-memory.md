# An exclusive job had the memory of one CPU (caller-10 of 0.9.0)

A model tester of clients found it, with `--exclusive --mem-per-cpu=300M`.

**Cause.** The memory was multiplied by the CPUs that were asked for, and the job gets all.

**Fix.** It is multiplied by the slots of the largest peer that the job may get, and that has so much. If none has, the job is refused.

**Cost.** In a mixed pool, such a job passes over small machines that lack the memory of a large one.

**Test.** `test_an_exclusive_job_has_the_memory_of_all_its_cpus` in `test_meanings.py`.
