# Checking the promises for 0.7.0

A model tester who wrote none of the code listed what the requirements and the manual promise, recorded what clients sent and got back while real peers failed under load, and checked each record against that list. The storms broke no promise. Writing their clients led to one wrong answer, which a directed test showed. It is mended for holds, and only partly for cancels.

## The promises

There are 47 checks. Commands log their own starts, ends, signals and a beat every 250 ms, so the pool's answers are compared with what really ran.

| Promise | What the record must show |
| --- | --- |
| Conservation | No audit has more spent and held than minted. The last one balances exactly, and each lane's spending and charges equal the sum of its results. No result is charged for more than its own attempt. |
| Durability | Every accepted task is there at the end, once for its key. A task that was only refused is not. No peer accepts a task while it is cut off with fewer than three stable peers. |
| One result | Every task has a result, which every read, listing and feed gives alike. No read goes back, the feed gives each result once, and no listing misses a task. A success or failure is that of an attempt which ended so. Nothing is lost or cancelled without a cause. |
| Runs again only for a cause | No attempt starts twice, and none after the result. A second attempt follows a fault of its peer, a retry or an eviction. Two overlap only if a peer was stopped. `at_most_once` and `--no-requeue` hold. |
| Evictions | Only tasks that opted in are evicted, at most ten times. An attempt that had SIGTERM gives no result, though it exits with 0. |
| Fairness and caps | A cap of 3 holds through all faults. Afterwards, two backlogged lanes of weights 3 and 1 get their shares: within 5% over ten minutes, or 15% in a run that waits only 20 s. |
| Recovery | A removed peer's later results do not count, and no audit shows its holdings 60 s after its removal. |
| Jobs | No follower of any of the four kinds starts early, and each ends as its condition says. No job reads as succeeded or failed before it has. A rerun repeats exactly what did not succeed. Holds, cancels and `max_running` are kept. |
| Files | `job get` gives the bytes of the attempt that gave the result, and `--input-from` gave the same. |
| Slurm's commands | `sbatch` stores each element once. `squeue` and `sacct` miss no job and show no false state. No job outlives `scancel`, and no command gives up within its 30 s. |
| Upgrades | A restart with leave kills no task. Finishing and the new option are refused beside old peers, and work afterwards. |
| No stall | Peers get ready, the roll ends and every client finishes. No call gets an unexpected status, and no peer exits by itself or logs a defect. |

I planted 67 violations, one at a time, in the record of seed 1, with at least one for each check. Each made its check fire.

## The storm

One pool has six stable peers in three zones, or seven, and four worker-only peers with GPUs. Each stable peer has a loop disk, so a power cut drops what it had not synced. All share five cores, on a host whose load was 70 to 200, so no time here is a benchmark.

- **Clients** send single tasks, backlogs, preemptible GPU tasks and pipelines over HTTP. They call any peer, dead or not, and mostly give up after 1 or 2 s. Others run `allot submit --send --collect`, `job get` and the four Slurm commands.
- **Faults** are SIGSTOP, silent and flapping cuts, kill -9, power cuts of a zone and of the whole pool, two wiped disks at once, and two to four workers that vanish with their disks. Some last 20 s, and so end in removals. The next fault comes within about 10 s, even if peers are still catching up; in seed 1 it waited for them. A wipe and the whole pool's power cut always wait.
- **The upgrade** goes to the build of `formats/next_release.py`. Two stable peers and the workers restart with leave, under faults. From seed 2 on, one then goes back. The others reach the new build by crashes or SIGTERM, and `upgrade finish` runs during a fault. From seed 2 on, lanes also gain shards.

| Seed | Commit | Faults | Tasks | Commands started | Evictions | Quick takeovers | Jobs | File pipelines | `sbatch` | `squeue`, `sacct` | Audits | Share | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 6ec30c84 | 18 | 27,556 | 5,013 | 22 | 12 | 653 | 34 | 184 | 95 | 177 | −1.0% | 0 |
| 2 | 6ec30c84 | 20 | 23,245 | 3,941 | 15 | 15 | 544 | 27 | 148 | 94 | 151 | 0.0% | 0 |
| 3 | 7f3da9c3 | 22 | 35,997 | 6,462 | 18 | 17 | 944 | 47 | 213 | 121 | 219 | −3.8% | 0 |
| 4 | 7f3da9c3 | 20 | 28,225 | 5,303 | 23 | 15 | 797 | 41 | 182 | 107 | 184 | +0.9% | 0 |
| 5 | 7f3da9c3 | 18 | 111,728 | 4,035 | 7 | 13 | 608 | 34 | 140 | 89 | 1,164 | 0.0% | 0 |
| 6 | f9b6d6ee | 20 | 30,404 | 5,301 | 16 | 20 | 842 | 46 | 196 | 124 | 197 | +4.0% | 0 |
| 7 | cba4fe6e, after the last mend | 19 | 24,320 | 3,700 | 4 | 13 | 513 | 29 | 158 | 110 | 313 | +0.9% | 0 |

"Share" is how far the lighter lane was from its quarter after the faults, over ten minutes in seed 5 and over 20 s in the others. No audit that began after a client had seen a removal showed that peer's holdings.

**A first run of seed 1 failed seven checks**, with 19 faults and 100,602 tasks, and I then changed the storm in three ways:

- My senders miscounted their backlog, so 27,720 tasks still waited when the last reads began. That spoiled four checks. They now read it from the status.
- My checker expected `squeue -t all` to keep a job for ever, and not for five minutes.
- It restarted all ten peers with leave, and allowed 300 s after the roll's last fault. The roll took about 430 s in all, so the storm tried to finish the upgrade too soon, which was rightly refused. Each stable peer took about 50 s, of which 30 are the last one's probation, and a vanished worker held up turns as described below. The storm now rolls two stable peers, and allows 180 s.

## A late release undid a hold

Changes of lanes name a revision, so that a try which is left with a stalled peer undoes nothing. Changes of a job named none. The home compares and sets, but the peer that took the call read the version itself, and read it again when it had been overtaken.

On five real peers, I stopped one, and sent it a job's release and another job's cancel. I repeated both at a second peer, held the first job again, reran the second, and woke the peer. All 371 held tasks were released, and the rerun's 4 tasks were cancelled.

Three earlier tries showed nothing. In two the caller hung up before the peer woke, and in all three the stop lasted seconds, after which the woken peer answered 503 where I read the answer. It takes a short stall, and either a caller that the peer still sees or a call that has begun. So the storms missed it, in 465 holds before the mend.

| Option | Verdict |
| --- | --- |
| Stop once the caller has hung up, checked before each step | Built, for changes and cancels. It does not help behind a proxy, or if the hang-up is lost. |
| The client names the job's revision | Built, for holds, releases and priorities. One revision guards the job's reruns too, as they share its home. |
| Read that revision with the job's counts | Not built. Those need every shard, so no job could be held while one is away. `GET /v1/jobs/revision` needs only the home. |
| A revision for cancels | Not built. A cancel would then stop nothing while the home is away, and could be overtaken for ever if new tasks raised the revision. |

The five stories of `LateJobChangeStoriesTest` fail without the mend. On real peers the late release now gets 412, and the hold stands. A late cancel whose peer never learns of the hang-up was left open, and has since been [mended for reruns](bugs/late-cancel-ended-a-rerun.md).

## Smaller things

- A worker that vanishes within a minute of its restart holds up the roll until `allot stops cancel`. The pool cannot tell it from a build that crashes. It is a known issue, and the storm takes that step as an operator would.
- `squeue` without ids reads tasks of no job too. It took up to 12 s beside 1,500 waiting tasks while only workers failed, and up to 61 s through a run of faults.
- Tasks of the capped lane waited up to 85 s. Lost peers' tasks keep their room under a cap until those peers are removed, and the lane then has a backlog.
- A peer once logged that a running task may see a replaced secret, naming the folder of another peer on its host that no longer existed.

## Not checked

Shares were judged only for two lanes of short tasks. The mixes that miss theirs are in the [known issues](../docs/known-issues.md). The storm has no S3 store, images, backups, drains, forced recoveries, expiry, HTTPS, team tokens or wrong clocks, and does not use the Python client.
