# Notices

**The problem.** 30% of 999 public job scripts ask for mail, and ran without it. The manual's way to an alert was a second job with `--after-failure`.

Only the last option was built.

| Option | Outcome |
| --- | --- |
| A follower that runs the program | It waits behind its lane's backlog, cap or pause, which is when an alert matters. It seals the job that it follows, and cannot tell of a start. Every worker would need the means to send mail, under the user's account. |
| A follower in a lane of the pool's own | It needs a free or borrowed slot and a share, and shows in usage. Anyone could spend that lane's weight. |
| The worker runs the program | A job whose peer died, or that was cancelled while it waited, has no worker. An array has many. |
| **An outbox at the job's home** | The record already knows the one moment at which a job is over. The notice is a row in that batch. |

The owner runs the program only after the commit, so a deposed owner tells of no end that was undone. It deletes the row after the program's success, so a crash between the two repeats the notice.

Rows sort by lane, and then by when they are due. One line for all would let a lane with a notice for each of 100,000 jobs delay everyone, and a bad address would block those behind it. In `JobNoticeStoriesTest`, with a program that takes 1 s and 400 notices of one lane waiting, another lane's is taken within 1.5 s.

The program runs as the peer, which may be root, and is often `mail`. That takes a leading `-` for an option, a `|` or `/` for a pipe or a file, and a `~` in its input for a command. So a target has a narrow alphabet, and the program has no input.

The view does not say which peers have a program. The home's owner refuses a request if it has none, and `sbatch` then warns and sends the job without. If a later owner has none, it [asks the others](bugs/notices-waited-for-one-peer.md).

## Edge cases of notices

These details held when the manual was shortened for 0.9.0.

A job has one notice of its start and one of its end, however many tasks it has. If it gains tasks after its end, it has another when those have ended. A rerun has its own. A notice takes no slot and waits for no task. It is sent at least once, and may come twice if a peer fails.

It runs under the peer's account, with no input. If it fails or takes over 30 s, it is called again after growing pauses, for five days. A target has only letters, digits and `_.@+%:#=-,`, so a program that posts to a chat must look its URLs up by name. It gets these variables, in which a job's name is the user's own text:

| Variable | Value |
| --- | --- |
| `ALLOT_LANE`, `ALLOT_JOB`, `ALLOT_JOB_ID` | The job |
| `ALLOT_JOB_STATE` | `started`, `succeeded`, `failed` or `unknown` |
| `ALLOT_FAILED_TASK`, `ALLOT_FAILURE` | The first task that did not succeed, and why |
| `SLURM_JOB_ID`, `SLURM_JOB_NAME`, `SLURM_JOB_STATE`, `SLURM_JOB_RUN_TIME` | As in Slurm |

## The protocol of jobs in detail

These details held when the manual was shortened for 0.9.0.

A record keeps who is told of the job. `JobNotices` stores a notice in the batch that starts or ends the job, and the home's owner runs the program once that is committed. The row goes when the program has succeeded. Rows sort by lane and by when they are due, and lanes take turns.
