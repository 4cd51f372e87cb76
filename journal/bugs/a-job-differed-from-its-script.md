# A Slurm job or step differed from its script (callers-4, callers-7 to callers-10, callers-13, callers-15, callers-17, callers-18)

**Found by.** Model testers of the clients. The last two rows were leads.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| callers-13 | A rank got each SIGTERM twice, and the second killed it as it saved its work. | The peer signals every process, and `srun` passed its own on. | The step's watcher notes the signals that it gets. `srun` passes on only those that the watcher has not had within half a second. |
| callers-10 | A rank that opened `/dev/stdin` hung. | That was a named pipe whose writer had gone. | Ranks read from plain pipes. |
| callers-4 | With `SHELLOPTS` exported, a job took another branch. | Our start scripts added their `set -euo pipefail`. | They take those options back before they start Java. |
| callers-7 | `SLURM_ARRAY_TASK_ID` was dropped, even if `--export` named it. | All variables of an outer job were. | Any that is named goes, and the index goes with `ALL` too. |
| callers-8 | `srun --chdir` ran in another folder. | `cd` followed `CDPATH`. | It does not. |
| callers-9 | An accent in an `#SBATCH` line became U+FFFD. | The script was not UTF-8. | Such a line is refused. |
| callers-15, callers-17 | A job loaded allot's `libjvm.so`, and its `JAVA_TOOL_OPTIONS` stopped `srun`. | Our own Java changed the one variable, and obeyed the other. | The start script passes them aside. Slurm's commands take options only from `ALLOT_JAVA_OPTS`. |
| callers-18 | An array of a million elements ran out of heap. | `sbatch` builds them all at once, and still does. | It fails with that cause, and names two ways out. |
| | `srun yes \| head -1` could print the step's code. | Bash reported a killed rank before its notices were hidden. | They are hidden before the first rank starts. |
| | `srun -n2 -l` joined two ranks' last lines. | They had no newline. | Labelled lines get one. |

**Tests.** One for each, in `test_habits.py`.

**Cost.** A signal that only `srun` gets reaches the ranks half a second later. A rank with piped input has one more process.

**Run later on the code before the mend (91a3c143).** All eight tests that were added to `test_habits.py` for these fail there, each with its own symptom.

**POSIX mode (last-calls-9).** A model tester saw every step exit with 127 if the job had `POSIXLY_CORRECT`. The step waits twice for each rank, and in that mode bash forgets a code once it is read. The step now leaves that mode once its ranks have started. `test_a_step_has_its_code_in_posix_mode` failed before.
