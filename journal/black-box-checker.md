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

## Slowing

When a called loan began to slow its borrower, "awake" stopped meaning "has its slot". The unchanged checks saw 7 commands on 4 slots, and a charge of 5.8 s for 15 s awake.
Service is now each logged speed times its length. The logs are held to the result's `slowed_ms` and `mean_speed`, and to what the commands report.

| old check | why it no longer fits | in its place |
| --- | --- | --- |
| `pauses_are_reported` | A result has speeds too. | `speeds_are_reported`, `slowing_names_its_cause` |
| `only_suspension_is_free` | A borrower is awake and pays a part. | `charge_follows_speed`, and `nothing_is_stopped_in_secret` for the silences |
| `suspension_is_rare`: under 2% | Any pause for a share is now wrong. | `nothing_is_stopped_for_a_share`; `steady_lanes_are_hardly_slowed`: 1% may take 1.25 times their length |
| `pauses_are_bounded` in `long-squeeze`, which tested turns | There are no turns. | No pause at all there, and `borrowers_keep_a_tenth` elsewhere. The 60 s now bound a pause for memory. |
| `commands_keep_to_slots`, by ticks alone | More commands tick than there are slots. | Ticks weighted by logged speed. That trusts the log, so `cpu_follows_weights` reads the commands' own CPU clocks. |
| `time_limit_is_run_time`, less pauses | A sleeper loses nothing by being slowed, and a spinner does. | Bounds from the command's CPU clock and its wait for a CPU. |

Slowing bites only where slots equal cores, so the scenarios with real programs pin each peer to four. Pinning does not keep other work off those cores.
At a load average of 120 on 32 cores, all 12 commands under `timeout 30` failed, and a lock came free after 21.5 s instead of 10. Those runs say nothing about allot,
so each verdict now says how idle the cores were.

Single runs on idle cores, unless several are given:

| the borrower | wanted | measured |
| --- | --- | --- |
| streams 100 MB; waits in `recv` or `epoll_wait` | no harm | 12 of 12 whole; no EINTR |
| mostly waits for 15 s under `timeout 30` | none fails | none, and the longest took 21.8 s |
| holds a lock that the waking team needs | 10 s | 3.7 s |
| holds a lock that an outside client needs | 30 s | **30.7**, 3.4 and 14.8 s |
| runs 16 processes in a slot | 72% for the other team | 73.4% while slowed, 75.6% within its share |
| computes beside a lane that is within its sure share | that lane's slowest task takes 10% longer | 9 tasks: 4, 9 and **49%**; 3 tasks: **12**, 5 and **16%** |

Both misses seem to come from the kernel's placement, as weights act only within one core. Four borrowers of one speed on one peer got 22.5, 10.2, 9.7 and 4.5 s of CPU,
and two tasks at full speed had about half a core each for their first second. Idleness is read only at the start, so other work may have touched a run later.

Found in the first builds that slow:

| finding | figures |
| --- | --- |
| A cancel ended a task as `failed`, with exit code 143. | A few in most scenarios that cancel. Mended. |
| Tasks were killed for others' memory. | Up to 4 in a run, with 1,100 of 1,024 MiB held. Mended. |
| A waking lane's nine tasks went 4, 4 and 1 over three peers, and the last started late. | By 5 to 18 s, in 3 runs. Mended. |
| An end that was noticed late was charged wrongly if the speed had changed. | 593 ms for a life of 495. Mended. |
| Lenders that fill a peer left its borrowers nothing, for as long as they ran. | They now give 8% after 30 s. |
| A task that is frozen while its peer is stopped does not have that time in `suspended_ms`. | It stood for 12.8 s, and reported 5.5. |
| Like borrowers on one peer were slowed unevenly. | Two of four had under a tenth for 11 s, in one run of `memory-unused`. |

**Where the new checks were wrong at first:**

- `gpu-label` wanted 6 of 8 GPUs for the heavier team, which got 7.9. But the lighter team also held the four other slots, and a share is a part of the whole pool, so 8 was right. A third lane now holds those slots.
- After a loan that cannot be called, the lane that waited gets nearly everything for 15 to 20 s, and a window that began at once was 8 to 28% off. Over the promised 10 minutes that is about 3%. Those windows now begin 25 s later.
- `memory-unused` demanded that a borrower be suspended. Nothing promises that.
- `time_limit_is_run_time` blamed a stopped peer for ending a task late. The outcome and the charge were right, and the time for which the peer stood is now left out.
- `borrowers_keep_a_tenth` allowed 1 s under the floor everywhere. A task as wide as its peer cannot both run at full speed and leave a tenth. The three scenarios that force this now allow the manual's 30 s, which is weaker.
- `sure_share_is_never_slowed` allowed no pause. If a borrower's pause must end and nobody may be killed, a lender that wants its unused memory late has to wait. Only that case is excused.
- `machine-never-returns` forced shards 8 s after a restart, when some were still coming back. It now waits until none does.
- A logged speed of 0 was taken for a pause, and a count of lost tasks read only the first page of a listing.

## Drawn mixes

Every share that was checked from outside came from a story that someone had chosen. `drawn-mix` draws four peers and four lanes from its seed, runs real commands for 10 minutes,
and works out the due itself. Twelve seeds ran on `65be58e`, four to a machine of 8 cores. The seven that failed ran again on `c99603f`, on a crowded machine of 32.

| seeds | result |
| --- | --- |
| 2, 6, 8, 12, 14 | Within 5%. Before a mend, seed 8 gave a lane that needs a label 1.7 of its 3 slots. |
| 9, 13 | Up to 9% and 6% short the first time, and within 5% the second. |
| 1, 4 | A lane of whole-peer tasks is 9 to 12% short, both times. |
| 15, 17 | Lanes are 6 to 14% short together, both times, so slots idle. |
| 16 | A narrow lane gets twice its due, both times. The second time, the lane of whole-peer tasks that are never slowed got 4.4 of 7.3 slots. |

Each of the five seeds that failed twice has whole-peer tasks of 0.3 to 1.5 s. Neither run had spare CPU, which adds to the gap between tasks.

## Allowances that were narrowed

| allowance | it excused | now |
| --- | --- | --- |
| Lenders may fill a peer for 30 s. | Any borrower at any time, in three scenarios. | Only while a wide or labelled task of another lane runs on that peer. |
| A lane is repaid for 25 s. | Anything in that time. | The lane must have at least its due, and no slot may idle. |
| A slow peer holds no replica. | A minute's wait before every check of the spread. | The wait is made only if the machine is short of CPU. Two scenarios on 8 cores often are. |

The check of sure shares was wrong the other way: it ignored caps and the peers that a task fits, and so failed `cap-changes` and `memory-placement`.

## What it found

On a shared 32-core machine with a load average of 40 to 200, which matters for the times.

| finding | figures |
| --- | --- |
| With no fault, equally busy peers kept giving up their shards to each other. | 3 to 8 epochs a second; in the same build, a failover of 9.9 s and a lane 16.7% under its share. Later builds: 0.3 to 0.4 s, and 1.0%. |
| A peer on the small side of a split held submissions rather than refusing them. | No reply in 4 s, still 12 s into the split. Later builds refuse. |
| The status blamed healthy peers for commands that fail everywhere. | Dozens of scenarios, once every status was judged. After two mends, none of 124. |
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
