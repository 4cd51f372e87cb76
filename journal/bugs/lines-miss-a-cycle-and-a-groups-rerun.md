# Singletons' lines miss a cycle, and a group's rerun (lines-7 and lines-8)

**Open.** A model tester of jobs showed both on real peers. They came too late for a mend to be tried.

| Id | How it shows | Cause | What a mend needs |
| --- | --- | --- | --- |
| lines-7 | An open singleton takes a task that follows a later job of its line, and both wait for ever. | The search for cycles knows no [lines](../lines-of-singletons.md). | It must count a job as waiting for the earlier ones of its line. |
| lines-8 | A group's token reruns a singleton of one of its lanes, and that lane's next singleton runs beside the rerun. 0.9.0 kept them apart. | `Senders.scopeOf` gives a rerun its sender's line only if the admin makes it. | Every rerun must go by its sender's token. |

**Tests.** `SingletonStoriesTest` has an expected failure for each. The second passes if the lane's own token makes the rerun.
