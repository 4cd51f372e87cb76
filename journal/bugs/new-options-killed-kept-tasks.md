# A restart with new options killed tasks (steward-2 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** With fewer `--slots` or devices, `allot restart` exited with 0, and tasks ran again or ended as `lost`.

**Cause.** `Worker.recover` discarded each run that the new options did not fit.

**Fix.** A kept run keeps its slots and devices until it ends, as it would have under 0.8.0, which waited for it. A device that the peer no longer gives out is not freed afterwards. Options under which it could not go on refuse the start, before anything is taken over: `--slots 0`, `--no-isolation`, no `--file-store` for a task with files, and a `--task-memory` under its limit. Refusing fewer slots too was the first design. It would have left the worker down in the middle of a roll, with its tasks frozen.

**Test.** `KeptRunsStoriesTest.itKeepsADeviceThatItsPeerNoLongerGivesOutAndNoOtherTaskGetsThat` replaces a story that demanded the loss. `KeptTasksTest` has the refusals.
