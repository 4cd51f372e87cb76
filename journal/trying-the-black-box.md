# Trying the black box on the deciders

The scheduler had been replaced, and the black box had not run on it. A tester that wrote none of the change ran 46 scenarios, each with seed 1.

**The machine was never quiet.** Four scenarios ran at once on 12 cores, of which simulations took about six. The load was 130 to 200 on 32 cores. So a pass means much, and a failure of a timed check means little.

## On 234e821d

These 31 passed: `leftovers`, `waking`, `long-squeeze`, `no-cpu-cgroup`, `commands`, `slowed-failures`, `endings`, `cap`, `lane-runs-to-completion`, `cap-changes`, `priorities`, `labels`, `wide-tasks`, `lopsided`, `near`, `due-nothing`, `busy-lanes`, `reports`, `no-eviction`, `memory-quarter`, `gpu-label`, `memory-placement`, `memory-full`, `full-disks-finish`, `job-limit-in-faults`, `failing-peer`, `nobody-can-launch`, `bad-items`, `brief-fault`, `missing-mount-retried` and `lane-changes`.

`job-limit-in-faults` had 3,853 results, where 0.6.0 had 8,401 under another load. That is not explained.

These 15 failed. None lost a task, gave two results or broke the ledger.

| Scenario | What failed | Cause |
| --- | --- | --- |
| `backlog-back`, `backlog-beside-commands`, `slowed-endings`, `slowed-caps`, `lane-time-limit`, `slowed-crashes` | `borrowers_keep_a_tenth`, for up to 54 s | A regression. See below. |
| `share-back`, `slowed-split` | The same, and starts after 1.0 to 1.6 s, against 1 s | The same. The late starts were not traced. |
| `no-suspend` | One start after 1.1 s | Not traced. |
| `shard-lost` | All 60 tasks without a key were refused. No task was stranded on the lost shard, which the scenario needs. | The first fits the new rule that a job's tasks need the shard with its record. It is open. |
| `eviction` | A cleared peer went back to borrowers, and one was evicted twice. The machines were free after 5.6 s, against 5 s. | Open. See below. |
| `shares` | The lane of short tasks was 12.6% over its share. | Not traced. Shards moved through 69 views meanwhile. |
| `gpu-devices` | 3.79 of 4 GPUs were held. | Not traced. |
| `hopeless-job` | The status named two peers, and 25 of 40 slots were used. | It named them for being slow, and not for the job. |
| `missing-mount` | The status did not name the bad peer. | Not traced. There were 55 views, and owners keep that evidence only in memory. |

## What was mended

Each mend has a test. Those for the placement, the status and the charge were seen to fail first.

**Lag took the borrowers' floor.** The floor was the lesser of a tenth and the task's weight, and lag lowers a weight up to 150 times. It also gave way to any lane that was far behind. In `backlog-back`, a lane that paid for a quarter of its slots ran at 0.01. A standing now says whether the lane's due pays for the floor. Such a floor gives way only to a wide or labelled task whose lane is far behind. Lanes that cannot pay keep the old rule, as lag must still even out a thousand tiny lanes.

**Lenders filled a peer while another had room.** In `share-back`, nine tasks went 4, 4 and 1 to three peers, and eight borrowers had no speed for 17 s. I first blamed the load, but `FloorStoriesTest` shows it with no delay at all. Reading found three ways, which were closed together, so what each gains alone is not known:

- A decider took a peer that it would fill as alike to one that it would only slow, and used both in one round of prices.
- It gave a late peer 25 ms, even if every price so far would stop borrowers. It now waits up to 500 ms in that case.
- A grant on a stale price insisted. It now insists only if the price showed that it would fill the peer, and else the worker may refuse.

On more than eight peers, a round may still hold only such prices. Tasks under a second may also still take the floor, which the check does not excuse.

**The status showed 20 of 16 slots in use.** It scaled the lanes by one view, and reported the slots of a later one.

**A slowed command that slept was charged 2,836 of 3,547 ms.** A sleeper is looked at up to a second apart. A look that found it awake, as is likely on crowded cores, counted the whole span as time kept from a CPU. About half now counts. The rule is as old as 0.6.0. This cause was found by reading and fits the record, but the failure was not reproduced on real peers.

## With the mends

The mends ran on top of 054611f6. By then the machine was too starved for a verdict: peers' round trips reached 2 s. I added to that, by running the simulator's tests on the same cores.

| Scenario | Runs | End |
| --- | --- | --- |
| `share-back` | 3 | All failed on late starts. In two, tasks were suspended, and in one of those a lane within its sure share was slowed. |
| `backlog-back` | 2 | Both failed on a late start, and the owner had 4.0 and 4.7 of 9 slots. In one, tasks were suspended, and one was slowed for nobody. |
| `lane-time-limit` | 1 | It failed only on two starts after 1.3 s. |
| `slowed-endings` | 1 | The new pool was not healthy within 60 s, so no task ran. |
| `share-back` on 0.6.0, beside the third run | 1 | It failed alike, with suspended tasks and a start after 18 s, against 23 s. |

None failed `borrowers_keep_a_tenth`, but none passed either. The share swarm was not run, so what the floor costs in shares is not known.

## A guess that was not confirmed

In `eviction`, the second cleared peer took borrowers 30 ms after the first wide task had started. I guessed that both tasks had been granted the first peer on a stale price, so that the second reservation was released. Two stories with slow claims did not show it, and I dropped the mend. A shard that is 250 ms late also ends its lane's reservations, which is the next thing to try.

## Not run

`drawn-mix`, the real programs, the `workers-*` scenarios and most faults did not run. Run the whole set on a quiet machine, and the failures above first.
