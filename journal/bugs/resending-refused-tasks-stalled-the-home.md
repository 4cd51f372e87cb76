# Resending refused tasks stalled their job's home

Id: review-2 of 0.9.0. A model reviewer found it.

**How it showed.** A job lacked 41,000 refused tasks, and 256 senders sent them again singly. Under 700 got in, and another lane waited up to 47 s.

**Cause.** Lacking tasks are filed by request and sought by key, so each settlement decoded them all.

**Fix.** `GapRows` keeps the hashes of each gap's keys in memory, and reads only the gaps that match. A batch encodes a gap at most twice. If a resend has tasks of many gaps, `EarlyStrikes` takes them out in steps, while the request's own gap still lists them. 16,885 tasks then got in, and another lane waited 0.2 s at most.

**Cost.** Four bytes of heap for each lacking task of a job that was sent anything in the last minute. One task's resend still rewrites its gap, which has up to 10,000.

**Tests.** `StepSizeStoriesTest.aSettlementStrikesOneTaskOffManyThatAJobLacks` and `aResendHasTasksOfEveryGapAndTheJobIsThenClosed`. Both failed before.
