# A gathering gang held up lanes within their shares (Q57 and Q79 of 0.9.0)

**Found by** a model tester of tasks on several machines, in the simulator.

**How it showed.** A task on all twelve machines waited for one task of an hour. After a minute, no lane could start anything on the eleven idle machines.

**Cause.** After a minute no task passes a reservation, so that it clears in the end. That gains a gang nothing while it waits for a task on another machine.

**Fix.** A worker's price for a gang leaves out the tasks that have passed its reservation. While any price still shows a wait, the gang stays patient. It keeps modest lanes out only once their own tasks are all that is in its way, so it waits for one generation of them at most.

**Test.** `GangStoriesTest.aLaneWithinItsShareStartsWhileThePoolIsGathered` was an expected failure. `suchALaneCannotKeepItWaitingForEver` guards the other side.

**Still open.** That last generation can be long, and nothing passes meanwhile (`suchALaneStillStartsWhileItsOwnLongTaskIsInTheWay`). Some hold-up cannot be avoided: a lane that always has one task running would keep a task on every machine out for ever. Brief tasks could still pass, if a clear peer knew how long the others need.

**The judge** skipped every lane of a workload with a gang. `FairnessCheck` now skips only the gang's own lanes, with no new excuse, and the others pass in all four files of `workloads/machines/`. That says little while a gang waits. The old excuses then covered a lane that was 18% short in `backlog.json`, and one that got a sixth of its due in a written scene. Idle slots are still not judged there. When we tried, `beside-gpus` and `beside-preemptible` had peers that idled 2 to 10% of the time for no reason that the judge knows. We did not trace that.
