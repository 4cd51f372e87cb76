# A job's link to its rerun vanished (jobs-7, jobs-8, N22, N58, and a cause of files-1)

**Found by.** A model tester of jobs, and then [the model test](../a-model-of-jobs.md).

**How it showed.** A clean-up started while the job's rerun ran, once the job had gained another failure. A rerun that was sent in two steps succeeded, and its job stayed failed.

**Cause.** One method meant both "has a rerun" and "the rerun covers every failure", and a partial rerun got no link at all.

**Fix.** Every rerun under the default name is linked. Only success asks for coverage, which is taken from the rerun's own count each time that it becomes whole. So a rerun must refuse ordinary tasks. The public job has `rerun_id`.

We thought that this was all. The model then showed that the middle of three reruns could expire first, after which the job never heard of the later ones, and a handler started beside one. A rerun's record now stays as long as its origin's.

A follower of `JOB.rerun-1` also waits for the reruns of the job's other lanes, though they were made by separate calls (N22). A line of reruns is walked in a loop everywhere in a peer, and the guard against endless reruns has a test (N58).

**Cost.** A rerun whose tasks have expired is listed while its job is. `submit --job JOB.rerun-1` is refused.

**A rerun that was extended after some of its tasks had expired** mended nothing, as it could have counted one twice. From level 6 the job keeps the most tasks that were repeated of each state, and those cannot overlap. `JobModelTest` no longer excuses the case, and `FollowerTimingStoriesTest.aRerunThatIsExtendedAfterItsFirstTasksHaveExpiredMendsItsJob` shows it.

**Unsent calls (N22).** An `Executor`'s `submit` now opens a part of its job, and waits up to 1 s for that. The part closes when no call is unsent, so any program's follower waits for them. `test_so_does_a_follower_that_another_program_sends` was an expected failure. A lone call costs two more requests, which was not timed. A program that is cut off for longer still cannot tell the pool of its calls.

**Tests.** `FalseSuccessStoriesTest` and `JobModelTest`.

**Run later on the code before the mend (91a3c143).** `test_so_does_a_follower_that_another_program_sends` fails there.

**Since level 7,** what stayed open here is ended or refused by [sealing jobs](../sealing-jobs.md).
