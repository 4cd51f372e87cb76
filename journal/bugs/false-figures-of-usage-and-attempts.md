# False figures of usage and attempts (page-1, page-2, page-4 and page-6 of 0.9.0)

**Open.** A model found them by comparing the web page with the command line. The peers' answers have them too. No mend was tried.

| Id | How it shows | Cause, by reading | Test |
| --- | --- | --- | --- |
| page-1 | Two lanes under a cap of 2 are due 3 slots, so a group that runs its whole cap seems to get 67%. | The lane that came first is still counted as due the whole cap. It was not traced further. | `FalseFiguresStoriesTest` |
| page-2 | After a peer's restart, 33 slots of 16 were due. | It is probably [the known leap](usage-says-little-was-due-after-a-crash.md). It was seen once. | `MisleadingReportsStoriesTest` |
| page-4 | Evictions threw away 87 slot-seconds on one line, and 24 on the next. The story has 45 and 34. | `UsageHistory` counts a lost run only as far as the last sample had. | `FalseFiguresStoriesTest` |
| page-6 | An attempt whose peer died after 20 s lasted 32.5 s. Its task's wait also had two lengths, which has no test. | A lost attempt ends at its peer's removal. | `FalseFiguresStoriesTest` |

Smaller faults of the page have no test. It calls evicted tasks only waiting, cuts the table of jobs on a phone, overstates the age of its figures after a moment offline, capitalises a host's name, and loses the keyboard's focus after a cancel.
