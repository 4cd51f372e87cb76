# Knowing which tasks a job lacks

A [record](job-records.md) has since replaced all of this.

**The problem.** A job knew its declared size and its count. Any task could therefore stand in for a missing one: one that joined later, or one that the job had before it was extended. See [the bug](bugs/later-part-fills-the-gap.md).

**What makes it hard.** Release 0.5.0 lets anybody resend a refused task, in any grouping, through any peer, and even under a new key. Each such resend must still complete the job. The missing task's own shard may be the one that is away. And whether one set holds another cannot be told from a summary of fixed size.

| Option, only reasoned about | Why not |
| --- | --- |
| Each submission is a part, with an id and a count of its own | It is safe, but a resend through plain HTTP or another client has no id, so the job would never end. Duplicates must count once for each part that repeats them, and a job of many requests keeps as many counts. |
| A sum of the declared keys' hashes | It shows that two sets are equal, but not that one holds the other. |
| Counts in buckets by hash, or a Bloom filter | Enough other tasks fill every bucket. |
| A placeholder for each key, on its own shard | It is exact, but doubles the writes, takes a second commit, and cannot be written while that shard is away. |
| Debts on one shard, which each resend pays | A payment is lost if that shard is away, so the job never ends. Refusing the task would stop all jobs for one shard. |
| Store a submission's last task only after the others | It adds a commit, refuses a task that could be stored, and proves nothing if that task is a duplicate. |
| **Note missing tasks on any shard, and have readers look them up** | Chosen. A lookup needs nothing from the resend, so order, grouping and faults do not matter. |

**How it works.** `DeclaredTasks` picks the tasks, a shard's `Expectations` notes them in the job's counts, and `ArrivalCheck` looks for them and strikes them off.

- Each call to a shard names one task of every other shard. That is stored with the call's own tasks, so it holds if the peer dies in the middle.
- Before the sender hears of refusals, the job notes the tasks that were not stored. A sample of 64 goes in its counts, and the rest in rows of their own (`ExpectedLists`). Readers turn to those rows once the sample has arrived.
- `job_last_key` names the end of a submission of several requests. A last task that has no key is shown whole, in `later`, and the pool notes its digest. A key that the client made up would not do, as a program that runs again makes up others.
- A task has arrived once its lane has its key, or as many tasks with its digest as its request had. Tasks that give `job_last_key` go by key alone.

**Cost.** Each task of a job has one more row, by which its digest is found. Under the simulator's costs in `OverloadStoriesTest` that took a saturated shard from 9,000 or more tasks a second to 8,240. Identical tasks of one call now share their row, so only tasks that differ pay it. A request with several tasks of a job is followed by up to three calls to each of the lane's shards, which its sender does not wait for, and which concurrent requests share. A partly refused request takes one more commit. Reading a job that lacks tasks takes one more round. None of this was timed on real peers.

The calls that strike tasks off first ran back to back. The story of slow syncs in `OverloadStoriesTest` then failed on two seeds of ten, and on one with no such calls, against none before. Its syncs of 900 ms lie just under the second after which a replica counts as stalled. With a rest between the calls all ten pass, which may be partly luck.

**What is left.**

- A task with no key, or with one that may be replaced, is known only by what it is. An identical task can take its place. If that comes later, nothing can tell it from a resend: the manual of 0.5.0 lets a refused task come again under a new key, and a new identical task is that same request, byte for byte. An earlier one could be told apart, but we reasoned against each way and tried none. By its date, a wrong clock could keep a job from ever ending. By counting the identical tasks at the refusal, the job would never end once some of those expired. By raising the job's size at the refusal, a long job whose keys expire would end as `unknown`.
- A request shows at most 8 MiB of later tasks, counts at most 100,000 identical ones, and shows none that is invalid. A keyless task that gives `job_size` is not shown, as its sender may drop it.
- Tasks that never reached the pool, or whose peer died with their request, are named only in part. Someone who sends the named ones, and not the others, is held back by the size alone. So is someone whose refusal could not be noted, because the noting shard was away or its disk was nearly full.
- An extension that reaches one lane of a job, and whose request for another lane is never sent or cannot be noted, looks just like an extension of the first lane alone.
- A task must be seen before it expires, for which shards [look by themselves](bugs/resent-task-missing-again.md). Identical tasks that come under new keys, or in a gap of over 64, are counted, so all of them must be there at one time.
