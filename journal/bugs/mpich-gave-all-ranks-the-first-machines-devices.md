# MPICH gave all ranks the first machine's devices

Id: ranks-2 of 0.9.0. A model tester of the workers found it.

**How it showed.** A rank on the second machine had the first one's `CUDA_VISIBLE_DEVICES`, which there named another task's GPU.

**Cause.** `srun` gives MPICH's proxy each machine's own names. The proxy then overwrote them with all of `mpirun`'s variables.

**Fix.** A task with devices on several machines has `HYDRA_ENV=none`, so ranks inherit the proxy's variables. `HYDRA_LAUNCHER_EXTRA_ARGS` adds `--export=ALL` to `mpirun`'s call of `srun`, so that those are complete also under `--export=NONE`. MPICH 4.0.2 and 5 gave the right names, and a script's own variable, when run plainly, with `SLURM_EXPORT_ENV=NONE`, with `-genv` and with `-genvlist`.

**The rest.** `mpirun -genvall` overrides the setting, so it is refused: when a step starts MPICH's proxy, the peer looks for that option among the task's processes. An error from `srun` alone made `mpirun` wait for ever, so the refusal also kills it. `test_tools.py` shows that with MPICH 5.

**Test.** `CrewDevicesTest` checks the variables. No test in the project runs MPICH with real devices.

**What failed.** The ranks then also inherited the `SLURM_NTASKS` of the step that starts the proxies, and shared out their rows wrongly. A model tester of the fixes found that (carry-12). That step now has `--preserve-env`.
