# What a client does to send a job

**The problem.** In 0.6.0 a job had no record, so each client worked out what the pool could not know. It listed the job's earlier tasks to compute a size, held back a last task, named that task's key or showed it whole, and remembered how many lanes a failed call had had. The command line also sent in three stages, and built reruns from the results that it read. Another task could still fill a gap.

With a record, every request is a part of the job by itself, and the pool remembers the tasks that it refused. What is left for a client is a call of several requests. It names a part in each, and closes it with the last.

## Who closes the part of a sender that stopped

This was the one hard question. A part that only its opener can close is safe, but 0.6.0 promised that a job ends when its sender is run again, or resends what was refused. Only the chosen rows were built.

| Option | For and against |
| --- | --- |
| The pool closes it at a count, or when a last key comes | This is 0.6.0's guess, and its false successes. |
| A fixed name from the keys | A repeated call closes it. But a closed name never opens again, so that late copies of requests are harmless, and a repeat after some keys had expired would go unguarded. |
| The sender hands over the keys that it did not send | Any client could finish. But the commonest cause is an outage, in which that call fails too. It stores a row for each unsent task, and a keyless task that is resent gets another key. |
| Each request gives a digest of the keys still to come | It is exact, for any client. But every call, of one task too, would have to ask for the job's open parts first. |
| **A name of `DIGEST/RANDOM`, where closing one closes all with that digest** | Chosen, for a program that is run again. It costs no call. |
| **The client keeps what its part still owes** | Chosen, for a resend of the refused tasks, in any grouping. The same code decides which request is a call's last. |

A call with a keyless task gets no digest. Two such calls with equal tasks are different work, and one must not close the other. A generator cannot know its keys, so its digest is that of its job's first key. A run that begins alike and ends sooner therefore closes the part of one that died. That was a wrong answer, and [was mended](trying-the-senders.md).

The command line knows all its keys, and reads the job first anyway. Its parts are named `COUNT-DIGEST/RANDOM`, with a digest that is a sum. One pass with a sliding sum then tells whether an open part's keys are a stretch of the new submission, so `--array 0-1999` finishes a half-sent `--array 0-999`.

**What users lose.** Another process can no longer finish a call of several requests by sending only its rest. The job then stays `incomplete`, which is never a wrong answer, and `job close` ends it.

## Smaller choices

- A generator's followers are still held back until their job is closed. Otherwise they could fill a lane while the job that they wait for can take no more tasks.
- If the request that closes a generator's job fails, all its tasks may be stored, and `submit` does not throw. So the job's latest task is reported as `unknown`, and sending it again closes the part.
- The command line closes with a request of its own, after every task is known to be its own. It still sends one task of each lane, time limit and `after` first, as only a submission checks those.
- The `Executor` sent a task that fails in place of a call that could not travel. That did not work for a call that the pool refused. It now abandons the job, and does so for a call that is cancelled before it is sent too. Whether a cancel failed the job used to depend on which came first.

## What testing found

The first reruns on the pool had three faults, each of which let a follower start too early. A test of each failed first.

- `--after JOB.rerun-1` replaced the wait for `JOB`, though that rerun may be partial. The command line had kept the wait, and the rule was lost in the move.
- All reruns of a job used one stem for their parts, so a rerun of the failed tasks closed an interrupted one of all unsuccessful tasks. The stem now names the states, and a rerun closes only those of its own states or fewer.
- `--all-lanes` makes one call for each lane, so the reruns were not siblings. The command line now names them together in a last request. If it dies before that, they stay apart until it is run again, so that request [later became the first](trying-the-senders.md).

Then four senders ran for two minutes against five real peers on three shared cores: the command line, and Python with a keyed list, a generator and a keyless list. Each job took several requests, and the Python ones spanned two lanes. Senders were killed 89 times and run again, while one to three peers were killed or paused 11 times. All 86 jobs ended as succeeded, none read so early, and none of 84 followers started early. That was one run.

## Names, items and jobs that lack tasks

These details held when the manual was shortened for 0.9.0.

Wherever a command takes a task's id, you can write `JOB:ITEM`, as in `frames:617`, or the name of a job that has one task. A text that is both a task's id and a job's name means the task. For a job made from a file, the item is the task's `position`, or else its place in the file, counted from 1.

| Source | Makes a task for each |
| --- | --- |
| `--json-lines FILE` | Line, which is a task in JSON. The options supply what it leaves out. Its item is its `position` if it has one, or with `after_each` the N of its key `JOB:N`, and otherwise the line's number. Two lines with no key cannot be the same item. |

The pool keeps a record of each job, with its lane, its name and a numeric id. `job list` shows the id, and the `job` commands take it in place of the name, as `123` or `id:123`. A number that is one job's name and another's id is refused, so write `id:123`, or add `--lane` for the name. A job has one lane, and a command that sends one name to two is refused. Separate commands make a job of that name in each. `job wait` then waits for all of them, while `job cancel`, `job close` and `job rerun` need `--lane` or `--all-lanes`.

Give tasks a `job`, and pass them to one call of `submit`. The job stays open until the call has sent them all, so nothing follows it too early. If a list takes several requests, a follower is sent behind the tasks that it waits for, wherever it stands in the list. One with `after_each` keeps its place if a task of that job comes before it, so put it after its own item. Each status has the job's id. A later call extends the job, unless it is sealed. If several calls must count as one, give each task the `job_size` of the whole.

If a call does not store every task, its job lacks the others, and waits for them:

| The call | The job is whole once |
| --- | --- |
| Fitted one request, of 10,000 tasks or 1 MiB | Any client has sent the tasks that were not stored. |
| Took several requests | The same client has sent the rest. If you gave every task a key, any client may instead repeat the whole call. It may also send just the rest, if the job is in one lane and no other task has joined it meanwhile. |
| Read a generator, which raised an exception or whose program died | A generator repeats those keys, in their order. It may have more, but one that ends sooner leaves the job open. |

If a program was killed while it read a generator, the repeat must run on the same machine, or in the same container, before that restarts. Anywhere else it cannot tell a dead generator from a slow one, so it logs a warning and leaves the job open. Give `job_size` if your program may move.

Python's `submit` also takes a generator, and sends its tasks as they come. Their jobs stay open until it ends, and tasks that follow those jobs are held until then. Once over 100,000 jobs are open or tasks held, a job that had none of the latest 100,000 tasks is closed, and a further task for it raises `ValueError`.

A request with `"array": "1-5000,7000-9000:2"` has one task, with a `script` and a `key`, which stands for up to 10,000 elements. Each has the key `KEY:INDEX`, and gets its index as the script's first argument. The answer has one outcome: that of the first element if all are stored, `refused` if none is, and `unknown` if some are. Send it again as an array, as an element that is sent by itself is in conflict.

A task that had no key comes again under the `key` in its answer, as an identical task could be another. So give tasks keys if an answer may be lost. A key `auto-X-again-` with eight more characters says that its task is the refused `auto-X`, and both clients retry in that way. A task that was in `conflict` may come again unchanged under any key.

Refused tasks do not count as lacking in two cases:

- The request stored nothing under the job's name, and named no part.
- Its `job_size` was less than the number of its own tasks.

Its part stays open until someone closes it. Closing `X/2` for the first time closes every open `X/...` too, so a program that starts again can end what it left open. With `remaining_digest`, a part also closes when other senders have brought exactly the keys that were to follow.

Once all of a job's tasks have expired, it leaves the listing, and its name then begins a new job with a new id. A job that is not whole stays while any task waits for it. A job also stays until every task that takes its files has ended, and its reruns stay as long as it does.
