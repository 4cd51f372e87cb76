# `after` started early for a job over two lanes (history-5, clients-19)

**Found by.** Model testers of the clients, and of clients' records under faults.

**How it showed.** A task started while one lane's part of its job still ran, or had not been sent.

**Cause.** Any job of the same name in another lane was counted as the missing part. And only the command line said that a job spans lanes.

**Fix.** Only parts that span lanes count toward the span. A peer counts the lanes of a request, and both clients those of a call.

**Test.** `AfterStoriesTest.anotherLanesJobIsNotTakenForAMissingPart` and `aRequestWithOneJobInTwoLanesIsWaitedForInBoth`, and `test_job_sizes.py`.
