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

The view does not say which peers have a program. The home's owner refuses a request if it has none, and `sbatch` then warns and sends the job without. If a later owner has none, the rows wait for one that has.
