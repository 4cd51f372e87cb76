# Trying pipelines

[Pipelines](pipelines.md) had met kills only in the simulator. A model that wrote none of them read the code, and then ran five real peers on one machine, through HTTP, the command line and the Python client. Tasks appended their starts and ends to files, and a script checked that record.

## What broke

Reading suggested the first three, and a run then showed each. The faults found nothing.

| Fault | Cause | Mend |
| --- | --- | --- |
| A task that waited for one job in two ways, such as `--after a --after-any a`, never started. 3 of 5 such mixes hung. | The home kept one row for each following queue, and took the second wait for a repeat of the first. | The row's key has the kind of wait. Dropping the weaker wait was rejected, as `--after-each a --after-any a` needs both. |
| After `--after-each ID`, `job rerun --followers` made reruns without end. In the simulator the home's stack overflowed. | A job found by id was read without its reruns. So each rerun of the follower missed the mended items, was cancelled, and looked due again. | The reruns are read too. A rerun that has expired could start the same loop, so it no longer makes a follower due. That guard has no test. |
| `--followers` started a held job that had been cancelled behind the failure. | Every rerun dropped holds. The manual said so, but whoever reruns `compile` has not released `deploy`. | A follower's rerun is sent held. A hold now also reaches a rerun that has failed, which passes it on. |

`MixedWaitsStoriesTest` has six cases for these, of which five failed before. The sixth checks that a released follower is not held again.

## What is left

- Two faults are in the [known issues](../docs/known-issues.md), with tests. Each needs a new stored field.
- A job of ten tasks that ignored SIGTERM was cancelled while one peer was stopped with SIGSTOP. Its handlers started 3.8 s after the stop, and the tasks on that peer wrote until 7.9 s, after it was woken. The pool cannot stop a stalled peer's processes, and to wait for it would keep clean-up from ever running after a machine is lost. The manual now says so. With SIGKILL the last write was at 3.0 s, and the handlers started at 3.2 s.
- A rerun tells its job of its state by recursion, so a long enough line of reruns made by hand would still overflow the stack. The length was not measured.

## What held

Without faults, once each:

- Handlers and items behind a half-sent job did not start, and did the right thing once it was completed, closed or cancelled. They also waited for the tasks that a running job gained.
- A task that printed `skipped: `, had that as its command, or printed it while being cancelled, failed its job.
- Skips passed down through all four kinds of wait, also to a held handler and to a follower that came later.
- A hold kept back retries and later tasks. A begin time survived a rerun. Items `008-010` matched `8-10`.
- Another team's token was refused in nine tries to release, reorder, read, rerun or await a job. Reading by id does tell it that the id exists.
- `why` named the hold, the begin time, the item, the handler's condition and the half-sent job.

Under faults, each pipeline had an array of 12, and followers with `after_each` in another lane, `after_any` by id, `after_failure`, `after`, a begin time, and a hold with a priority. Every second array had a failing item. Another job was held and released in turn. Pauses lasted 3 or 9 s.

| Build | Kills, pauses, restarts of all five | Pipelines, and wrong ones | Holds, and starts during one | Chains rerun with `--followers`, and wrong ones |
| --- | --- | --- | --- | --- |
| Before the mends | 4, 4, 1 | 12, 0 | 9, 0 | Not tried |
| After them | 7, 6, 2 | 31, 0 | 15, 0 | 13, 0 |

Network splits, power cuts, expiry and large arrays were not tried on real peers.
