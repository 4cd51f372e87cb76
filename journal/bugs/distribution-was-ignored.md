# `--distribution` was ignored (Q24 of 0.9.0)

It was a known issue. `srun -m cyclic` dealt its ranks out in blocks, with only a warning about cores.

**Fix.** On several machines, any way that differs from blocks is refused by name.

**Tests.** `test_ranks_are_not_dealt_out_in_blocks_if_it_asks_for_another_way` in `test_machines.py` replaces an expected failure. For the whole kind, `SubmitOptionsTest` gives `sbatch`, `srun` and `salloc` each option of Slurm's manual, and `test_options.py` gives the other commands each option that they list. `test_executor_options.py` does so for Python. The second found that `scontrol show` dropped `--clusters` in silence, and it now warns.
