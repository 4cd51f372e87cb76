# Open MPI bound all small jobs to one core

Id: leans-3 of 0.9.0. A model tester of what allot assumes of other programs found it.

**How it showed.** Jobs of one slot each ran `mpirun solver`. All solvers shared the first core, and failed their time limits while other cores idled.

**Cause.** Open MPI binds ranks to the first cores of its cpuset. Slurm gives each job a cpuset. allot shares cores by weight, so each task sees them all.

**Fix.** Every task has `OMPI_MCA_rtc` and `PRTE_MCA_rtc` set to `^hwloc`, unless its sender sets them. That leaves out the part of Open MPI that binds. These were tried on Open MPI 4.1 and 5.0.11:

| Setting | Plain `mpirun` | `--bind-to core` | `--map-by slot:PE=2` |
| --- | --- | --- | --- |
| The default binding policy `none`, as the tester proposed | free | first core | 5.0 refuses to start |
| 5.0's default mapping `:oversubscribe` | free | first core | first two cores |
| `HWLOC_THISSYSTEM=0` | free | an error | 5.0 warns |
| **`rtc=^hwloc`** | free | free | free |

**Cost.** A task that has a whole machine, and wants its ranks bound, must set both empty.

**Test.** `CommandTest` checks the variables.
