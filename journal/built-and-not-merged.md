# Built, and not merged yet

Three changes are in the history and not in the tree, as no tester has tried to break them. Each has its journal entry and its pages of the manual. To take one up, run `git cherry-pick BASE..TIP` and `formats/rewrite`.

| Change | Base | Tip | What holds it back |
| --- | --- | --- | --- |
| Long tasks outlast a silent worker, by parking and adoption | `953a507bc` | `e44e75a43` | A parked item of a `%1` array frees its permit, so the next one starts. The swarm draws no `lost_after`, and the long stories have not run. |
| `allot exec`, `srun --pty`, `srun --jobid`, `salloc`, and a running task's use | `c243b18fd` | `f373b1dd6` | Steps are still shell code, and the swarm draws no entries. |
| Sick workers, `--health-check`, and a check of devices | `c243b18fd` | `6d24e11de` | Many failing teams look like a sick machine. With 20 of them, a sound team needed over 200 s to fill a simulated pool. |
