# False figures of usage and attempts (page-1, page-4 and page-6 of 0.9.0)

A model found them by comparing the web page with the command line. The peers' answers had them too.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| page-1 | Two lanes under a cap of 2 were due 3 slots, so a group that ran its whole cap seemed to get 67%. | A lane that fills a cap inherits the dues of those that it keeps out, so that it is not slowed. Usage counted those for both. | It leaves the inherited part out. |
| page-4 | Evictions threw away 87 slot-seconds on one line, and 24 on the next. | A lost run was counted only as far as the last sample had. | The rest is stored as a second lost run, which no sample counts. |
| page-6 | An attempt whose peer died after 20 s lasted 32.5 s. | A lost attempt ended at its peer's removal. | It ends when the peer was first suspected. |

**Tests.** `FalseFiguresStoriesTest`.

page-2, where 33 slots of 16 were due after a restart, is probably [the known leap](usage-says-little-was-due-after-a-crash.md), which is mended only in part.

**Smaller faults of the page** were mended with these, and are checked in Chromium. A task that waits again says how its last attempt ended, and counts its wait from then. The table of jobs fits a phone, a host's name keeps its case, a blank token is called blank, and the focus stays after a cancel. A team's token is shown no risks, as only the admin can act on them. That last change and the wait's length have no test. A tab that has just gone offline still names the age of its oldest figure, which is true.
