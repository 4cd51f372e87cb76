# A gathering gang held up lanes within their shares (Q57 and Q79 of 0.9.0)

**Found by** a model tester of tasks on several machines, in the simulator.

**How it showed.** A task on all twelve machines waited for one task of an hour. After a minute, no lane could start anything on the eleven idle machines.

**Cause.** After a minute no task passes a reservation, so that it clears in the end. That gains a gang nothing while it waits for a task on another machine.

**Fix.** A worker's price for a gang leaves out the tasks that have passed its reservation. While any price still shows a wait, the gang stays patient. It keeps modest lanes out only once their own tasks are all that is in its way, so it waits for one generation of them at most.

**Test.** `GangStoriesTest.aLaneWithinItsShareStartsWhileThePoolIsGathered` was an expected failure. `suchALaneCannotKeepItWaitingForEver` guards the other side.

**That last generation can be long,** and nothing passed meanwhile. From level 8 the gang's bid says when the last of its peers should be clear. A modest lane's tasks pass if they should end in half that time. Borrowers' brief tasks did too, [which was a bug](long-tasks-passed-for-brief.md). An untimed task is risked while a quarter of the gang's wait so far still lies ahead. That bar rises, so ever new sizes of task cannot starve it, as they once [starved a wide task](backfill-starved-a-wide-task.md). The tests are `suchALaneStillStartsWhileItsOwnLongTaskIsInTheWay`, which was an expected failure, and `norCanItsTasksThatNobodyHasTimed`.

**Still open.** Late in a long wait, untimed and long tasks are held up (`soItDoesIfThatTaskCameLateInALongWait`). Some such hold cannot be avoided: a lane that always has one task running would keep a task on every machine out for ever.

## The judge

It skipped every lane of a workload with a gang. Once it judged the others, its old excuses still covered nearly any shortfall while a gang waited. Now:

- What a gang holds or gathers beyond its due comes off the other backlogs' dues in proportion, and what it leaves is added. Only that part is excused.
- Gathering excuses no lane within its share.
- A gang that starts before its lane has given back its last lead counts as a loan to a debtor. No test plants that.
- Idle slots are judged. One gang of a kind may gather at a time.

Two new scenes in `FairnessTest` passed the old judge, and fail this one. It at once found [a real bug](wide-borrowers-kept-their-loans.md) in `workloads/machines/backlog.json`. All four files there now pass.

**The idle slots that we could not explain** had two causes. The old rules took the first peers in the list for those that gather, and not the emptiest. And lanes that have kept a gang waiting are debtors, which leave slots idle on purpose. That is up to a sixth of the pool in `beside-preemptible`, and we doubt that the gang gains by it.
