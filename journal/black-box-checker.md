# Judging the pool from outside

## Problem

The simulator runs the shipped protocol, but with a model of disks and sockets and with checks that know its insides. A promise
that was misread when the code was written would be misread there too. So `blackbox/` was written from the promises, the API
and the manual alone.

## Who ran what

"A task starts again only if its peer crashed or was removed" needs to know which peer ran each attempt.

| option | verdict |
| --- | --- |
| The peers' own `--record-runs` | It is the accused's own testimony, so it is used only for synthetic tasks, which leave no other trace. |
| Any crash or removal in the task's life excuses a second start | Under many faults it excuses nearly everything, so it is only a first check. |
| A host name for each peer, which its commands write to a file | Chosen. It costs one UTS namespace a peer, and ties each start to the very peer that must have been lost. |

## Reaching what seemed out of reach

Three promises had been listed as impossible to check from outside.

| promise | options | outcome |
| --- | --- | --- |
| A task is synced before it is acknowledged. | SIGKILL leaves the page cache. Shutting a file system down by `ioctl` was only reasoned about: on a wrong descriptor it stops the machine's own. Chosen: each peer has ext4 in a file, and restarts on a copy of that file taken before the unmount. | It passes. With `eatmydata` preloaded into the peers, 62 accepted tasks had no result and the pool did not come back. |
| Results expire after 7 days. | A time namespace fixes its offset at the start, so it ages nothing; only reasoned about. Chosen: libfaketime moves every peer's monotonic clock by a day at a time. | Results were there on day 6 and gone on day 7. |
| No promise rests on a clock. | The same library. Tasks get a clean environment, so their side effects keep the true time. | Dates that jump by -400 to +30 days, and timers that leap by up to 60 s, broke nothing. Checks that compare peers' own stamps are off in those runs. |

The checks of isolation were tried against `--no-isolation`: 24 of 24 commands saw the peers' processes, and 5 children outlived their tasks.

## Fairness on uneven CPUs

Shares were known to fail on separate machines that run out of CPU. To see that on one machine, each peer gets one CPU, and some share theirs with busy loops.
Half a million tasks are too many to record one by one, so service is read from the ledger, which every other scenario ties to the results.

These are single runs of 0.2.0, on CPUs that other work also used. Tasks last 50 ms. The other set-ups were constants, and have no commit.

| peers, and slots of each | lanes | busy loops | window | worst share error |
| --- | --- | --- | --- | --- |
| 5, 256 | 20:4:1 | 5 and 2, at random | 60 s | 0.4%, 2.8% |
| 7, 256 | 20:4:1 | 5 and 2, at the heavy lane's owners | 60 s | 1.4% |
| 7, 256 | 50:8, and four of weight 1 on one shard each | the same | 60 s | 7.5%, 3.7% |
| 7, 96 | the same | 5 | 30 s | 4.8% |
| 7, 256 | the same | 8 | 30 s | 15.7% |
| 7, 1,024 | the same | 2 | 30 s | 147% |
| 7, 1,024 (chosen) | the same | 3 and 1 | 60 s | 242%, 201% |

The chosen set-up gave 4.2% and 3.2% at `4ea3b38`, and 1.1% at `26977f2`, with twice as many slots in use. It stays on request, as it needs 8 CPUs.

The first guess, that starving a peer harder would show it, was mostly wrong. What matters is that slots idle, and that light lanes can lie wholly on quick peers.

A starved owner takes tasks in no faster than it runs them. With 150,000 stored in advance, the heavy lane was empty after 50 s while its submissions
went unanswered. No client can keep tasks `waiting` against that, so a lane also counts as backlogged while the pool holds a submission of its.

## A lost shard

A pool is founded with at least 46,080 slot-seconds, which 32 surviving slots would spend in 24 minutes, so a mint that stopped would go unseen.
`shard-lost` therefore adds a peer of 1,000 slots after the kill, and demands that the live shards spend more than had been minted before it.

## Suspension

Once tasks can be suspended, a result's start and finish no longer say when it ran. The unchanged checks saw up to 16 tasks on 8 slots, in 13 of the first 25 scenarios.

| to know when a task ran | verdict |
| --- | --- |
| Subtract `suspended_ms` | Enough for charges. It does not say when, so slots and shares in a window cannot be judged. |
| Poll each task's `suspended` | Only reasoned about. Beside a backlog of short tasks, a borrower is suspended dozens of times, often for under 100 ms. |
| The pauses in the peers' run logs | Chosen for all tasks, and held to `suspended_ms`. Alone it would be the accused's word. |
| A command that writes its own clock, CPU time and memory ten times a second | Chosen as the witness for those logs. Its child computes in a session of its own and has a timer that sends it SIGCONT, so a mere SIGSTOP would show. |

The SPIN model got top-ups, local spending and suspension: 5.1 million states, and it holds. Searched depth first, one planted bug took 66 million states to find,
as a broken ledger has no bound. Breadth first, none of the ten takes over 44,000.

Found on the first builds that suspend, on 3 to 5 real peers:

| finding | figures |
| --- | --- |
| A lane's first job got its share back in steps. | Nine tasks, accepted in 30 ms, started after 0.16 to 1.3 s; the lane's second job within 0.25 s. It was first taken for the machine's load, until starts on different peers fell in the same 10 ms. Mended in `ca8bff9`. |
| `--no-suspend` was rationed shard by shard. | With a sure share of 3, four ran, and later one at a time on an idle pool. Mended in `4ea74b6`. |
| A peer with a missing mount, and the count of slots in use. | 40 of 100 tasks failed; "68 of 40" slots. Mended in `ca8bff9` and `942f824`. |
| One team's scratch files got another's submissions refused. | 312 in 12 s. Tasks could stay inside the store's margin. Mended in `c8fef44`. |
| A command that fails anyway ran twice beside a full disk. | 2 tasks in a run of `failing-peer`, twice. Mended in `91e378f`. |

**Checks that were loosened after they failed**, and what a separate review made of each:

| change | verdict |
| --- | --- |
| `no-suspend` may take 2.5 s, not 1 | The old limit was right, and is back. The scenario fails: a task waited 6.7 s for the slot that a peer [keeps for turns](taking-slots-back.md#smaller-things). |
| Time spent waiting for a CPU is no freeze | Right, but it also passed three planted freezes. Each gap is now excused only by its own wait, and those three are tests. |
| `backlog-back` judges 60 s, not 20, with borrowers of 30 s, not 20 | Weaker, but the promise is for 10 minutes. The first 20 s gave 2.77 of 3 slots. |
| A run log may be 100 ms off, not 20 | Weaker, after a miss at 21 ms. No bound is promised. |
| A team that waits may see who borrows | Right, but the check does not ask that the team be short of its due. |

At `a47fed7`, 88 of the 90 passed. The other failure was `all-replaced`, in which a peer had benched itself for 3 s on a crowded machine.

## What it found

On a shared 32-core machine with a load average of 40 to 200, which matters for the times.

| finding | figures |
| --- | --- |
| With no fault, equally busy peers kept giving up their shards to each other. | 3 to 8 epochs a second; in the same build, a failover of 9.9 s and a lane 16.7% under its share. Later builds: 0.3 to 0.4 s, and 1.0%. |
| A peer on the small side of a split held submissions rather than refusing them. | No reply in 4 s, still 12 s into the split. Later builds refuse. |
| A lane took more than its `max_waiting`. | 52 of 50. |
| An at-most-once command that a full disk kept from starting was recorded as failed. | Exit code 126, with no side effect. |
| Failover after a silent death takes about the whole 3 s allowed. | 3.03 s and 3.25 s, of which 2.2 s and 2.7 s passed before suspicion. With quicker detection, 2.14 s. |
| The usage report lost what a shard had served before its owner changed. | After a rolling restart, 357 of a lane's 88,858 slot-ms. The simulator's story of a change of owner passed. Fixed. |
| A read could show a task `running` in attempt 1, and a later one `waiting` with no attempt. | In 3 of 52 scenarios, where a worker handed its claim back. No attempt number started twice. It is the design, which the manual now states, and the check allows it only while that attempt has not started. |
| A peer with a zeroed table opened its store, turned ready, and named the damage only when two other peers were destroyed. | 2 runs of 4, and nothing was lost. Tables are now scanned at each start, and 2 of 2 pass. |
| A peer on a copy of a live member's folder was admitted, and the two removed each other in turn. | 6 of 18 runs, on three builds. The first three runs had passed, so it was first taken for a regression. Fixed, and 12 of 12 pass. |
| On CPUs shared with other work, a full pool used only 86 to 94% of its slots. | `leftovers` or `waking` failed in 6 of 11 runs of later builds, and in 0 of 5 of the first release. Side by side both passed three times, once with 38.3 and 38.7 of 40 slots. The load is the likely cause, but a regression is not ruled out. |

## Where the checker was wrong

- **A pass that tested nothing.** The victim of a failover was drawn in advance, and a paused owner seemed to be replaced in 0.23 s,
  well under the 2 s that suspicion takes. That peer had given its shards away. The victim is now the busiest owner at the moment
  of the fault, and the figure became 3.03 s.
- **Faults too short to matter.** One-way cuts of 5 s removed nobody, as removal takes 15 s. They now last until the peer is removed.
- **An attempt is not a start.** A peer with a full disk hands a command back unstarted, which uses up an attempt number. Judging
  commands by side effects alone, whenever a disk was full, was too loose: it excused any extra attempt at any peer, and three planted
  violations passed. It also missed the at-most-once check, which failed on commands that had started once. An attempt is now left out
  only if it went to the full peer and left no side effect.
  The excuse still lasted for ever after the disk filled. It now ends for tasks that are sent after the disk is freed.
- **A false clock that stopped the JVM.** Under libfaketime with a false monotonic clock, commands stayed `running` and never started:
  in 5 of 24 new pools, and in none of 24 without it. A test program showed that no timed wait ever ended. `FAKETIME_FORCE_MONOTONIC_FIX` cures that.
- **A demand that nobody had promised.** `saturated` first gave 36 commands 20 s of spinning each, on two CPUs, and 60 s to finish. Nobody was removed,
  but starts trickled and the wait ran out. The load is as heavy now, and ends at one moment for all.
- **A group's spending includes its children's.** That showed only when a lane that had tasks of its own was given a child.
- **A saturation that was never shown.** `saturated` sent 36 spinners into a lane with a fifth of the weight, and looked at none. Asked to prove it,
  it could not: beside the other lanes' load, 2 of 36 had not started after 60 s. They now take their slots first and start together,
  each loop reports before and after the 30 s, and the CPUs' idle time is read from the kernel.
- **An excuse with no witness.** A claim that returned to `waiting` was excused if no start had been seen, and a synthetic task's start never is.
  Refusing the excuse would fail what the manual allows. The peers' run logs are now the witness, and a check holds those logs to the results.
  Its first real case, in `mass-start`, was a false alarm: the check wanted `peers` on a finished task of one attempt, which has none.
- **A second demand that nobody had promised.** `mass-start` first wanted every shard serving and all peers in one epoch within 240 s. With 120 peers on four CPUs
  (0.2.0) and with 80 (a later build) nobody was removed, but shards were still moving. The peers now get all CPUs back before they must be healthy.
  No build has removed a peer in it, 0.2.0 included, so it guards the promise and does not reproduce the removals seen among 4,000.
- **A mount that was missing everywhere.** `missing-mount` first used `--hide` on one peer, and all 100 tasks failed: peers on one host hide each other's paths. The peer now has a mount namespace of its own.
- **Ticks that hid pauses.** Any gap under 0.3 s first counted as time awake, so a borrower that was suspended many times briefly seemed undercharged. A gap that holds a logged pause now counts for nothing.
- **Two readings of one clock.** A pause in the run log and in the result differed by 21 ms at a load average of 120, where 20 ms were allowed. It is 100 ms now.
- **Starved, not frozen.** Commands at nice 19 were silent for up to 6 s on a crowded machine, and seemed frozen in secret. They now report the kernel's count of their wait for a CPU.
- **A window shorter than the lag.** Over 20 s a borrower due 3 slots had 2.76 to 2.99, as it repaid what it had just had. `backlog-back` keeps the 5%, over 60 s.
- **Damage that hit only padding.** `damaged-vote` failed 6 of 6 runs once the state files kept 64 KiB of room for a full disk: cutting one in half left its content whole. It is now cut to 1,000 bytes.
