# An exclusive job had the memory of one CPU, and no GPU (caller-10 and caller-19 of 0.9.0)

A model tester of clients found both. With `--exclusive --mem-per-cpu=300M` a job was killed at 300 MiB, and with no `--gres` PyTorch trained on the CPU.

**Cause.** The memory was multiplied by the CPUs that were asked for, and the job gets all. In the pool, `exclusive` means only slots.

**Fix.** It is multiplied by the slots of the largest peer that the job may get, and that has so much. If none has, the job is refused. It also asks for the devices that all those peers have. Asking for more would keep it from some of them, so it warns where they differ.

**Cost.** In a mixed pool, such a job passes over small machines that lack the memory of a large one.

**Tests.** `test_an_exclusive_job_has_the_memory_of_all_its_cpus` and `test_it_has_all_its_machines_gpus_too` in `test_meanings.py`.
