# Long tasks outlive a silent worker

## The problem

Fifteen seconds of silence removed a worker, and killed all that it ran. In a trial with real peers, a cut of 25 s killed 16 of 16 hour-long tasks, where Slurm kept all 16. The four that ran at most once ended as `lost`.

Removing later is no answer. The fifth promise gives 60 s for holdings to return, and brief tasks and the dead machine's share would wait as long as the longest task. So removal stays at 15 s, and only the claims that are worth it outlive it.

## The design

The shard **parks** a claim that has run for a minute. The removed worker freezes the run and hands it to its next incarnation, the **heir**, which asks to **adopt** it. Everything is decided in the shard's log, so a clock only says how long to wait.

| Rule | The hole that it closes | What catches its removal |
| --- | --- | --- |
| Parked is stored, and never reads as unstarted. | A claim with no allowance used to be given back, so an at-most-once task would start twice. | `TAKE_A_PARKED_CLAIM_FOR_UNSTARTED`; the model's `GIVE_BACK_PARKED` and `GIVE_BACK_ADOPTED` |
| Parking returns the escrow. | The removed incarnation would hold allowance for five minutes. | `KEEP_A_PARKED_CLAIMS_ESCROW`; `PARK_WITH_ESCROW` |
| The root keeps the past use. | Other lanes would spend an hour's allowance that the task has yet to be charged. | `SPEND_WHAT_IS_OWED`, and a story without a mint |
| Adoption needs its lane's permits. | A cap would be exceeded. | `ADOPT_BEYOND_A_CAP`; `ADOPT_WITHOUT_PERMIT` |
| A parked item keeps its job's permit. | The next item of a `%1` array would run in the middle of it. | `FREE_A_PARKED_ITEMS_TURN` |
| The wait ends at `lost_after`, or at the run's age. | A dead machine's tasks would wait for longer than the lane allows. | `IGNORE_LOST_AFTER`, `WAIT_FOR_LONGER_THAN_IT_RAN` |
| A worker kills a run when its shard refuses it, and by no clock. | It would hold memory, GPUs and locks for ever, or an outage of the pool would end it. | `KEEP_A_RUN_FROZEN_FOR_EVER`, `KILL_A_RUN_IN_AN_OUTAGE` |
| Adoption escrows the past use. | The result would be unpaid, which stops the whole shard. | `ADOPT_WITHOUT_THE_PAST_USE`, in both |
| A run thaws only on a committed grant. | Two attempts could run at once. | `THAW_BEFORE_THE_ADOPTION`, `ADOPT_BEFORE_THE_COMMIT`; `KEEP_OLD_ALLOWANCE`, `ADOPT_AFTER_TIMEOUT`, `ADOPT_BY_THE_FENCED` |
| The heir holds outcomes until it is answered. | The shard would acknowledge and drop them. | `REPORT_BEFORE_THE_ADOPTION` |
| Only a run of over a minute waits. | Brief tasks would run again later than before. | `PARK_A_BRIEF_RUN`, and `PARK_NOTHING` for the opposite |
| The shard asks a successor. | After a reboot nothing would end the wait. | `NEVER_ASK_A_SUCCESSOR` |

`model/adopt.pml` holds in 6.1 million states, and each of its ten planted bugs is found.

In the first trial the swarm caught all eleven planted bugs of that time, and seeds 1 to 360 passed, with 152 adoptions. `ADOPT_BEYOND_A_CAP` is the rarest: it took dozens of the seeds that adopt anything, where each of the others took at most six.

With `lost_after` drawn, and with cuts that last until the workers kill their runs, seeds 1 to 360 have 118 adoptions. All fourteen planted bugs are caught: `ADOPT_BEYOND_A_CAP` by seed 223, and the others by seed 23. Seed 191 failed for a fault of the trial, which awaited the result of a task that a cancel of its job had shut out.

On real peers, in the scenario `long-tasks-outlast-silence`, one worker was cut off and another stopped for 25 s. All eight commands, four of them at most once, kept their process. They were adopted within 0.8 s of the healing. In the first run, the six charges that were read were 89.9 to 90.4 s, for 90 s of work.

A second model then tried it on real peers, as users would. `logs -f`, a running `allot exec`, `srun`, `salloc` and `submit --wait` all went on across a cut of 45 s with no line lost. So did a `%1` array and a capped lane, across a change of owner, a second removal and an outage. A time limit that was raised during the cut held. The one wrong answer was that plain `allot logs` printed nothing for a parked task and exited with 0; it now says where the output is, and fails.

## Options

These were weighed by reading. Only the choice was built.

**A new claim number at adoption, or the same.** The first sketch drew a new one. But if the grant is lost and the heir is removed too, the third incarnation knows only the old number, so the shard would have to keep a chain of them. With one number, a repeated request gets the same answer, and a second removal is the first again. The price is that a number no longer names one worker, so reports and deferred work are also checked against the holder.

**How a shard learns of a reboot.** A short timeout after the successor joins would delay every restart's reruns. A mark in the member's entry would change membership. Instead the shard sends the successor the `Check` that it already sends for a claim that may be lost. A peer that has the run asks to adopt it, and any other gives the claim back, which for a parked claim means lost. That costs two commits.

**A timeout while the heir is back.** There is none. A run that waits behind a full cap has no silent worker, and a timeout would throw away the hours that parking had just saved. If the heir is removed in turn, the wait starts anew.

**Permits while parked.** Keeping them would be simpler, as adoption could never wait. But a dead machine would then hold a lane's cap for five minutes. So they are freed, and an adoption that lacks them must not starve. Its slots count as claimed in the report to the lane's decider, which then grants nothing into them, and its shard asks for permits with the urgency of an overdrawn one. Counting it as a running claim at once would reuse more code, but deadlocks: park four tasks under a cap of four, then their four replacements, and let both workers return.

**A job's permit while parked.** It was first freed like a cap's, in "Park the long runs of a removed worker, and let its heir adopt them". The limit then held, but the order did not: item 2 of a `%1` array started while item 1 was half done, and item 1 went on after it. People use `%1` for steps that share files, so that is a wrong answer. A retry already keeps its turn through all its attempts, and a parked run now does too. That deleted the code by which an adoption asked its job's issuer. The price is that such an array stands still while it waits, as under Slurm.

**Whether a worker that stays out of touch kills its runs.** It cannot tell a cut from an outage of the pool, in which nobody is removed and every run could go on. Asking whether it hears other peers tells nothing, as a rack may be cut off together, and a dead switch leaves each peer alone.

"Keep a parked item's turn, kill forsaken runs, and draw lost_after in the swarm" built a deadline, so that frozen processes would not hold their GPUs and locks for ever. A run was kept for `lost_after` or for as long as it had run, whichever was longer, and five minutes more. That design lost. An outage of over ten minutes killed young runs on the whole fleet, and those that run at most once ended as `lost`, where 0.8.0 had only frozen them. The sign was there to see: `RunCheck` had to be taught that a command may start again with no crash or removal. And the gain was small, as a worker that is out of touch can give its GPUs to nobody else.

So a live worker keeps its runs frozen until the pool says that they are no longer its own. That also goes for a peer that has heard of its removal and cannot join again, which had a deadline of its own. The price is that a lock on a shared file stays held until the machine is back in touch or its peer is stopped, as in 0.8.0.

**Where the worker's disk is kept.** The view forgets a removed worker, so the claim stores its disk and node id from the grant on. That is about 20 bytes for each claim. Claims from before level 7 get them with the first view at that level.

**An explicit state in place of the booleans.** The format only allows adding, and level 6 must still store `stopAsked` and `stopping`, so a stored enum would say the same twice. Parked is a record of its own, `Absence`, and `Claim.state()` stays the one place that reads them.

**The lane's lag.** A suspect's work used to leave the meter after 3 s, which credits its lane, as the attempt will probably be free. For a run that may be parked it now stays, goes to the root at parking, and comes back from there at adoption. Only a lost attempt credits the lane.

**A cause of its own.** `peer_silent` was built first. But the Java client of 0.8.0 fails on a cause that it does not know, and would have done so whenever it read a parked task. So the cause is `suspended`, which no other running task bears, and the sentence of `why` says the rest.

**The date or the shard's age for the deadline.** An idle shard saves its age only every few minutes, so each new owner would lengthen the wait. The pool's date is used, and a jump in either direction ends the wait.

## What is left open

- The heir is known by its disk, as all peers share one key. A worker's own credential belongs in `Claim.Custody` once there is one.
- The same adoption serves [a crash or a restart of the peer](tasks-outlive-their-peer.md).

## Wrong guesses

The first check of the escrow failed on 8 of 200 seeds. It compared the escrow with the time until the peer *saw* a run end, and a paused peer sees that late. It now judges runs that are still open, and the check of each result covers the rest.

A checker also excused a run that a stop had killed by the incarnation that started it, and not by its heir (seed 354). Two checks of the black box likewise took a result's peer for the only one that had held the run.

## What a waiting task counts toward

These details held when the manual was shortened for 0.9.0.

Meanwhile the task reads as `running` with the cause `suspended`, and `squeue` gives the reason `NodeDown`. `allot why` says how long it will wait, and a cancel ends it at once. It keeps its place under its job's limit, so no later item passes it. It does not count toward its lane's cap. If other tasks fill that, it goes on when one of them ends, before any new one starts.

A peer that stays out of touch cannot tell whether it is cut off or the pool is down, so it keeps its tasks suspended until the pool says that they are lost. An outage of the pool therefore costs them only time. To free a machine that will not get back in touch, stop its peer.

No task waits for a peer that was stopped, or that is back without it, as from a reboot. The long tasks of a machine that has died do wait, so set `lost_after: 0` if your machines vanish more often than they return. Lowering it also frees the tasks that wait already.

| Movement | When | Written by |
| --- | --- | --- |
| Park | As a reclaim, for a claim that has run for over a minute. What it is presumed to have used goes on to the root, which keeps that from all lanes and other shards. | The shard, in the record of that epoch |
| Adopt | The worker is back with a parked run. The root gives the lane the run's past use, and that and 10 s for each slot go into escrow. | The shard, before the worker is told |

A **parked** claim has no escrow and none of its lane's permits, and no result of the removed incarnation counts for it. The next incarnation on the same disk may ask to adopt it, and holds the run frozen, or its outcome unsent, until the answer. The log orders the adoption against a timeout and a cancel, and a restore refuses it. The adoption waits for permits and allowance, and holds up no other task. A parked or adopted claim may have started, so it is never given back as unstarted. `model/adopt.pml` checks these rules.

## A planted bug that the swarm stopped finding

Since runs outlive their peers, two fifths of the seeds with long runs draw restarts in place of silences, and adoption's planted bugs are found later: by seeds 62 to 223, where it was mostly 4 to 31. `FREE_A_PARKED_ITEMS_TURN` was not found by over 80 such seeds, and we did not search them all. `KeptRunsRulesTest` now plants it under the story of a limited job's parked item, which fails with it. The swarm should draw more limited jobs under silences, and then have it back.
