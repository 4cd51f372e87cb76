# A token that was made from another could do more than its source (keys-1, 2, 3, 4, 7 and 8 of 0.9.0)

**Found by** a model tester of tokens, on real peers.

**How it showed.**

| Id | What |
| --- | --- |
| keys-2 | `srun --jobid`, `salloc` and `srun --pty` put the caller's real token into the job. A team's job read the admin token. |
| keys-3 | The token of a job that the admin sent could name any `first_sender`, and so any account. |
| keys-1 | Any token of a lane read another sender's secrets, by a rerun and `allot exec`. |
| keys-7 | A rerun's job token depended on the first sender, and a client could write any token's hash into the variable. |
| keys-4 | A job on several machines got a token for its whole lane if its first machine had the pool key. |
| keys-8 | A job's token worked for 5 s after its attempt. |

**Cause.** Authority travelled as text. Being the admin was a sender's name, the source of a job's token was a variable's value, and only one variable of one call was searched for the bearer.

**Fix.** The HTTP layer makes a `Caller` of what it has checked, and `TeamApi` narrows it.

- `Bearer` takes the token out of every variable of a Slurm job and of an entered command.
- `Caller.admin` alone lets a first sender be believed. A job's token never has it.
- The gateway writes the caller's hash into each task as it seals it. It takes the digest before that, so a rerun that another token or 0.9.0 began can still be finished.
- A repeat that holds secrets keeps its first sender, if the caller could not enter that one's task. Only a seal or a stored row counts as proof.
- A job's token acts as its task's sender. It is confined if any of the task's machines joined by token, and the shard is asked at every call.

**Wrong guesses, all caught by reasoning before any run.**

- The first design had the job's token act as whoever reran the job. But `sbatch` in the job exports its variables, so the first sender's secrets would reach a task that the other can enter.
- Keeping the first sender also when that was the admin would let a team set the pool owner's account to work under `allot up`. Such a rerun has no sender instead.
- Keeping the first sender without proof would let anyone sign a task with another's name.

**Tests.** `DerivedTokensTest` crosses the admin's, teams' and jobs' tokens with submit, rerun, resend and enter. Six of its eight tests failed before. The six scripts hold.

**Cost.** Each call with a job's token reads its task from the shard, and fails while that shard is away. Whoever reruns another's job with secrets is not shown as its submitter, and cannot enter it. If the admin reruns a job whose token is gone, the job's token does not work, as before. The holes stay open while any stable peer runs 0.9.0.
