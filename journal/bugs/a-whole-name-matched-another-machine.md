# A whole name matched another machine (turns-9)

A model tester of jobs found it in [the mend of client-5](job-ran-on-an-excluded-machine.md). It was never released.

**How it showed.** A task for `db.prod.test` ran on a machine named `db` while its own was away. While both were there, it was refused.

**Cause.** Either side of a match could lack the domain.

**Fix.** In `hosts`, only the task's name may lack it. A whole name that no machine has is refused if one has its first part, and the error names that one. An exclusion still rules out both.

**Test.** `NamedHostsStoriesTest.aWholeNameNeverMeansAMachineWithNoDomain`. It replaces a line that demanded the refusal of the whole name beside the short one.
