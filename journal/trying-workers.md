# Trying worker-only peers

A tester, a model that wrote none of [the change](worker-only-peers.md), read its code and then used it on real peers, with the black box's rig and checks. The six cores were shared, and the machine's load was 87 to 174, so no time here is a measurement. Each try ran once unless it says otherwise.

## Found and mended

| What a user saw | Cause | Mend |
| --- | --- | --- |
| A worker refused jobs with "shard 0 has just moved", still after 60 s. (Simulated.) | A shard refuses to open jobs for callers whose epoch is older than its own opening. A worker skips the views that leave its excerpt alone, so in a quiet pool it never reached that epoch. | The refusal names the epoch, and the caller fetches it. |
| `allot status` at a worker named nothing as stuck while shards waited for an operator. The manual says to stop recovering at that sign. | Those sentences came from replication, which a worker lacks. | It makes them from the borrowed view, or says that it has none. |
| `allot forget` at a worker knew no dead peer's disk. For a live, cordoned worker's disk it answered 503 after 8 s. | It looked in the excerpt. The proposer's own check kept the live disk safe. | It borrows the whole view. |
| A worker that waited to join said that a silent peer still has a vote. | It counted as caught up before it had a view. | It no longer does. |
| Running workers were lost when all stable peers took new addresses. (Fault seed 2658 at afae6845.) | Only workers began check-ins, and every address that they knew was dead. | A watcher calls the missing workers that it has never heard, 32 a second. |

`CallsThroughWorkersTest` and `WorkerWatchTest` have the tests. The first bug was guessed from the code, and two tries to show it by crashing owners failed. It showed once a pool's only shard was made to open late, after another worker had joined. Comparing with the shard's term would need no message, but would weaken the guard for a shard that reopens within a term, so it was not built.

A worker that is no member, and whose `--join` leads nowhere, cannot be found. The manual now says to restart it, and the swarm's operator does so for just those workers. With both changes, seed 2658 passes at afae6845. The cost of the calls was not measured on a large fleet.

## What held

- A zone of two stable peers and two workers vanished with its disks, and then all workers did. Every check passed on 5,523 results.
- All stable peers were killed under live workers three times, and then stopped in order. No task ran twice, and the workers kept their incarnations through the kills.
- Workers were paused for 6 and 20 s, and cut one way and from some stable peers, with at-most-once tasks running. No task was lost, started or charged wrongly.
- In simulation, a worker that was cut from all owners, or from both watchers, ran each task once and answered calls.
- Of 30 tokens, each worked at every worker as soon as it was made, and at none once it was revoked. A worker that was cut off served no read with a revoked token.
- Other reads at a worker matched a stable peer's, but for times, order and paging. A cordon outlasted a wiped worker. Workers came back by themselves after `allot recover`, and `workers-leave` passed.
- A worker's folder became stable, and a stable peer's was refused as a worker's.
- Workers ran the backlog of an upgraded 0.6.0 pool.

## Left open

- With the usual clients running, the upgraded pool was not at rest within 60 s, in both of two tries. Round trips took up to 22 s, and nothing was lost. With stable peers in place of the workers it passed at 61 s, so the load is the likely cause.
- `charge_is_time_run` failed for two slowed commands that slept, which were charged a fifth too little, and `borrowers_keep_a_tenth` for one. Neither was traced here.
- The try of roles left a refused peer out of the pool by mistake, so its checks of final health and of the last listing failed.
- Two small stalls are in the [known issues](../docs/known-issues.md#stalls). A worker still holds the pool key.
