# A late request closed a newer part, or undid a close (pool-1, pool-2)

**Found by** a model tester of the core, who left requests with a paused peer and resent them elsewhere.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The late end of `load/1` closed `load/2`, and the job succeeded with 6 of 104 tasks. | Each end of a part closed all the tries of its stem. | Only its first end does. |
| A late resend with `job_size` opened a job that had been closed by hand. | Duplicates declared their size anew. | The size that was given up is kept among the closed parts. A request of nothing but duplicates cannot bring it back. |

Duplicates must still declare any other size, as a sender that resumes with more tasks begins with them.

At first I also spared the tries that were opened later. A model tester showed that a job with all its tasks then stayed open (recheck-jobs-4), against the released manual, so I took that back.

**Cost.** A program cannot end its old tries by closing one name twice.

**What stays.** By reading, the size still comes back if the late copy's peer dies before it settles, and an end that was delayed and never resent closes later tries too.

**Tests.** `LateOpeningStoriesTest.aLateEndOfAPartLeavesALaterTryOpen` and `aLateResendDoesNotBringBackASizeThatWasGivenUp`.
