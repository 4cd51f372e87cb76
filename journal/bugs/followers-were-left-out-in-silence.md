# A rerun left followers out, and exited with 0 (jobs-1, jobs-4, screens-2, backup-5)

**Found by.** Model testers of jobs, of the page and of backups.

**How it showed.** `job rerun --followers --wait` succeeded though a cancelled follower never ran. The follower had an earlier rerun, or no job, or was cancelled by 0.6.0. On the page, a rerun that failed at once had its followers made but not named, or not made.

**Cause.** A follower counted as done if any whole job had its rerun's name. The answer had no way to say that something was left out.

**Fix.** A follower is due unless its rerun covers its failures, and its cancelled tasks then join that rerun. The answer's `left_out` names what cannot be rerun, and the command then fails. It also goes on to the followers of a job that has succeeded by being resumed.

Followers by item need care. Their homes hear of no cancel, so each is a suspect, and so is each of its reruns. Rerunning every suspect never ends if an item does not exist. So one that already follows the job's rerun gives up only the tasks whose reason names a failed item of that job.

| For a follower with no job | Outcome |
| --- | --- |
| List the lane's cancelled tasks, and send them again | Tried, and left out (see below). It scans all of a lane's results, and the new tasks would have no name to wait by. |
| Name the lane, and fail | Built. |

**Cost.** The command fails every time for a job that had such a follower, even once the user has sent it again. Followers that 0.6.0 cancelled [are now rerun](old-followers-are-not-rerun.md).

**Tests.** `FalseSuccessStoriesTest`, `JobModelTest` and `PipelinesTest.aFollowerThatCannotBeRerunFailsTheCommand`. `FalseSuccessStoriesTest.aFollowerWithNoJobIsRerun` is expected to fail.

**Why a listing does not do.** We [built it](../three-tries-on-jobs.patch) and ran it in the simulator. It lists the lane's cancelled tasks that have no job, picks them by their reasons, and sends each again under a key made of its id. The expected failure then passed, and two new stories gave wrong answers:

| Story | Outcome |
| --- | --- |
| The user has already sent the follower again, as the command and its reason advise. | It ran twice. The new task has no job or key that ties it to the old one, so no check can see that it is the same work. |
| The follower's result expires while a long rerun runs, and that is then rerun. | It did not run, and the answer named nothing as left out. |

A count at the job's home could mend the second, but not the first. Failing with the lane's name is safer than either, so the try was undone.
