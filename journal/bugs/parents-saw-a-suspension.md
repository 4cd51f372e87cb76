# A parent process saw its child's suspension (steward-3, steward-4, last-store-1)

**Found by** a model tester of the operator's tools, under an ordinary user's peer. Such a peer has no freezer, and suspends tasks by SIGSTOP.

| How it showed | Cause | Fix | Test in `LifetimeTest` |
| --- | --- | --- | --- |
| A script with `set -m` went on to its next line while the one before still ran, and succeeded with half a file (steward-4). | Parents got the signal first, but one that waited for a CPU woke in `wait` to find its child stopped. | A child is signalled only once its parent no longer wants a CPU. | `aShellWithJobControlNeverTakesAFreezeForItsChildsStop` |
| A task that used `script` stayed stopped for ever after a cut of 12 s (steward-3). | The SIGCHLD of a stop is still pending when the parent wakes, and `script` stops itself at it. | For 5 s after a thaw, a parent that stops again is woken again. | `aParentThatStopsItselfAtAThawIsWokenAgain` |

Both tests failed before. The first did so only once its shell was a batch process on its child's CPU. The script of steward-4 then held twice on real peers, and that of steward-3 once. Their tester saw each hold once more.

A tester of that fix then put `script` under `set -m`, and the shell saw `script` stop itself (last-store-1). So a parent is now woken only once the parents below it have gone to sleep, used 20 ms of CPU, or stopped and been woken again. My first try had no such limit of CPU, and every thaw of a computing parent took the whole second. `norDoesAShellWithJobControlSeeThatStop` failed before, and the find's script then held three times. That test failed once in five on very crowded cores, where a task's nice level can keep a shell from a CPU for over the second. Both tests of shells now raise their shells' priority. They still fail without the fixes, and passed five times beside six spinning processes on three cores.

**Cost.** Without a freezer, a suspension and a thaw each take up to 1 s longer on crowded cores. A parent that is stopped on purpose within 5 s of a thaw is woken, as it is by the thaw itself.

**What stays.** A parent that gets no CPU for 1 s can still see the stop, and one that gets none for 5 s can still stop for good. Only a freezer hides a suspension wholly.
