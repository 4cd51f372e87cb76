# Limits that were bugs

**The problem.** The guarantees of 0.9.0 gained a list of limits by nature, and about ten open bugs of 0.8.0 moved there and lost their tests. The known issues then said that no loss was known, though output could be lost. Models that had written none of it read the list, and judged each entry.

**The rule.** A limit stays only with an argument that no mend exists. A mend that costs too much is a choice, so its bug is a known issue, with a test that is expected to fail.

| Returned to the known issues | A mend, and why it is not made | Test |
| --- | --- | --- |
| Q1: long output on one disk | Holding a result for its copy would stop pipelines in every outage of the store. [Drains are mended.](bugs/drain-dropped-output-beside-a-sound-store.md) | `test_stored_output.py` |
| Q4: brief output in a crash | A file for all output would tax every brief task. | `test_stored_output.py` |
| Q11: a library's state, and a NaN | State in Python could be compared, and state in C has no baseline. [Closures are mended.](refusing-filled-caches.md) | `test_silent_differences.py` |
| Q12: a shutdown that reaches a task first | One review found no mend, as a longer wait only moves the gap. But [a BPF program](machine-end.md) could tell which tasks must wait long, and has not been tried. | `MachineEndTest` |
| Q15: a leftover's exit code | Counting it would fail sound scripts, as for a `grep` that matches nothing. | `test_open_bugs.py` |
| Q17: a missed fork | The cells' limits could be kept within that of all tasks. | None, as it needs Linux 6.11 with only cgroup v2. |
| Q22: large job ids | Ids [must jump](bugs/element-ids-are-too-large.md), but Slurm's variables could hold a smaller number. | `UnkeptJobRulesStoriesTest` |
| Q23: a cancel with no revision | Demanding one would break every caller that sends none. | `LateJobChangeStoriesTest` |
| Q25: pids that repeat | It was not studied, so nothing shows that no mend exists. | None, as it needs very many processes. |
| Q51: sleeping borrowers | One must kill, or lend at most about two shares. | `WaitingCommandsStoriesTest` |
| Q62: waits for a CPU | They could be taken off the charge, as they are for a slowed task. | `KernelLimitsTest` has a late end. The simulator's ranks waste no time, so a story of their limit passed, and was dropped. |

[Q4](bugs/a-crash-took-short-output.md) and [Q18](bugs/stall-while-files-moved-was-charged.md) have since been mended. Mends for Q1, Q12 and Q15 were [built and removed](trying-the-last-losses.md).

**Two old tests stay deleted.** One demanded that a suspension cut no write short, which is a true limit. The other demanded no step after a refused fork, and rests on a race.
