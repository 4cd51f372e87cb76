# A rerun of followers ran a handler too early, or stopped halfway (fronts-7, fronts-13)

**Found by** a model tester of the clients.

**How it showed.** `alert` waited for the success of `build` and the failure of `deploy`. After `job rerun build --followers`, it ran before `deploy`, which then succeeded. Apart from that, a follower that also waited for an expired job stopped the command, and the other followers were neither rerun nor named.

**Cause.** The order came only from waits for success, so `alert` was sent while `deploy` had no rerun. Any error ended the whole call.

**Fix.** A follower is put off if one of its tasks names a job that is yet to be rerun. Notes at the job's home would miss a clean-up that was sent after that job had ended, and all pipelines from before this release. A follower whose tasks are invalid is named in `left_out`, and the call goes on.

**Cost.** A follower that is put off is listed again. The follower of an expired job is still not rerun, as the pool cannot know that the job had succeeded.

**Tests.** `ChainRerunStoriesTest.handlersAreRerunOnlyAfterTheFollowersThatTheyWaitFor` and `FollowerTimingStoriesTest.aFollowerOfAnExpiredJobDoesNotStopTheRerunOfTheOthers`.
