# The last wrong answers about jobs

[Three](trying-job-records.md) [rounds](trying-pipelines.md) [of tries](trying-the-senders.md) had left five wrong answers about jobs, and one regression. Each has a test that failed first.

## Two facts that nobody stored

A queue grouped its `after_failure` waits by name, so two ids of one name counted as one job. Each wait now says whether it was named by name, by id or by both. Two values are too few: with a name that spans lanes and the id of one of them, that lane belongs to the group and also stands alone.

A result did not say when its task was sent held. We considered noting on the job's record when it last took a held task. That would hold again the tasks which an earlier release had freed. The result now has the queue's own number, in `first_sender`. Sealed variables leave it out of their key, or those that 0.6.0 showed would no longer open.

## A lane that is extended after it has succeeded

The report was that a peer dies between two lanes' openings. The story showed that no peer need die. A follower took each lane's first verdict for good, so it started early whenever a lane that had succeeded was extended while another still ran.

| Option | Verdict |
| --- | --- |
| Refuse the follower while a sibling has an unsettled request | It covers only the reported case. Not built. |
| Open a request's jobs in two rounds | It costs a commit, and misses the case with no death too. Not built. |
| Cancel the follower, as when a job gains a lane | It cancels what only had to wait. Not built. |
| **Ask the lanes again until two rounds agree** | Built. A job in several lanes pays one more exchange of letters, and others nothing. |

A lane that has succeeded may expire before the next round. Its last verdict then stands.

## Closing a job just after a death

`job close` dropped a gap whose tasks were stored but not counted. Our first mend (306fc3de) had the gateway bring the shards' tallies with the close.

Reading `Registry.strikeOff` then showed the same fault with no close. A keyless request's peer stores its tasks and dies, and the resend under new keys empties its gap. The follower started while the first copies still waited. So the home now recounts whenever tasks leave a gap unfound, and the gateway's part is gone. A request that is alive, and stores its tasks after the close, extends the job as a later one would.

## A slow generator and a dead one

| Option | Verdict |
| --- | --- |
| A lease or heartbeats | A paused program misses them too. Not built. |
| Let the second take over, and refuse the first's next request | It is loud, but the follower has already run without those tasks. Not built. |
| Never close another's part | A program that crashes and is run again would always need `close_job`. Not built. |
| **Close it only on proof** | Built. A generator that raises tells the pool. For one that was killed, the part's name has its kernel's boot id, its PID namespace and its process id. |

A killed program that is run again on another machine, or in a new container, now leaves its job open and logs why. `job_size` avoids that.

## Sending only the rest

The manual of 0.6.0 let a submission complete a half-sent one, and let another client send the rest of a job in one lane. With parts, only a repeat of the whole did.

| Option | Verdict |
| --- | --- |
| Close a part once as many tasks have come as it lacked | Any task fills a count, which is the bug that parts ended. |
| List all remaining keys on the home | An array may have a hundred million. |
| **The command line lists the job's keys, and compares their sum with the part's name** | Built. The name has the indexes if they fit in 120 characters, so other tasks do not matter. It lists only if another part is open. |
| **The home subtracts arriving keys from a digest of the rest** | Built for the clients, which would otherwise have to ask about the job in every call. Any other key spoils the sum, which only keeps the job open. |

A job's `missing` still shows what the part last declared, until the part closes. Keyless tasks of several requests can be completed only by their own client.

## On real peers

All of these ran on two cores of a machine at a load of 55 to 85.

- Three peers were stopped for 8 s. A task that sleeps for 9 s beside a printer failed its limit of 6 s, which it used to pass. Another printed 71 MB meanwhile, and a reader that began 30 s late got every byte.
- A storm of 4 faults and 823 tasks broke no promise about jobs. One task was charged 2.7 s for 0.9 s between its own first and last lines, and copying the shards once took over 45 s.
- The black box's `full-disks-finish` failed before any disk was filled. Launches took up to 9 s, while a task that had started waited 7 s for a CPU. In the one that we traced the peer did not charge that time, but the check counts from `started_at_ms`. Release 0.6.0 failed in the same way on those cores.
- `job-limit-in-faults` failed: after all five peers were killed, the pool went through 66 epochs in 70 s, was not ready within 60 s, and had not finished its backlog 60 s later. The limits held. Release 0.6.0 passed ten minutes later on the same cores, with 8,401 results against 3,047. The load differed between the runs, so this neither shows a regression nor rules one out.
