# Trying the last changes before 0.7.0

Half of the mends before 0.6.0 had a fault that only a second reader found. So a model that wrote none of them read the changes since 6ec30c84, and tried them on four real peers. Each figure is from one run.

## What it found

**A wide task could wait for as long as its lane's other tasks ran.** [A new rule](whole-machines.md) keeps such a task off peers that can give it only half its slots, until its lane is 4% short. But there may be no better peer, and one task of 2 slots leaves a lane of 62 only 3% short. In simulation the task still waited after 15 minutes, and `allot why` would have called it next in line.

Our first two stories passed. Their task fitted one small peer, which lowers the lane's sure share, and that turns the rule off. It took twelve such peers to show the fault.

The rule now ends once no task of the shape has started for a minute. Both whole-machine files give the same reports as before. We also thought of applying it only while a task of that shape runs, but that task may last a day. A backlog of such tasks that stays under 4% still starts only one a minute.

**The command line could not send some jobs.** It now encodes only the tasks that seem largest, to choose the size of its batches. Text with one letter outside ASCII counts three times, and so hid longer lines of control characters, which JSON makes six times as long. A request of 18 MB was refused, however often it was sent. Batches now go by the estimate too.

## What held

| Change | What was tried | Result |
| --- | --- | --- |
| Hashing in bulk | 0.6.0 stored 278 tasks with up to 9,000 mixed characters in five fields. They were sent again after an upgrade. | Each was a duplicate, and a conflict once changed. 0.6.0 refuses lone surrogates, so it has stored no digest of one. A file of 7,000 keyed lines got the same job name. |
| States of claims | That pool was killed with tasks that ran, waited to retry, were being cancelled, or were cancelled on a silent peer. | Each ended in the right state. So did a new time limit and a requeue. |
| Overlapped batches | 60,000 tasks, with Ctrl-C, a killed peer, the only named peer killed, and a full lane | No count was too high, and no batch followed a refusal. Sending again made both broken-off jobs whole. |
| Shards asked together | Pages of 1 to 1,000, a peer killed or stopped midway, and a job of 20,000 that ran meanwhile | No task was missed. Waiting tasks came once each, and in order where no peer failed. |
| Revisions of jobs | Odd names, a stale revision, and 100 changes at once | Each change was made once, the last after 2.9 s. |
| The calls behind the page's buttons | Two read-only tokens and another lane's, over HTTP and with no browser | All 21 were refused with 403. |
| Checks of the cache | 600 tasks over 17 sets that did not all fit, and then damage to each cached set, three times | No sound set was fetched again, and no task got a damaged small one. Of 100 tasks, 9 got a damaged large set, which is a known issue. |

These were only read, and showed no fault: the systemd scope of `allot up`, the pacing of one client's reads, forcing a shard in a new term, trickles in `BudgetedPart`, the sums in `PartState`, and `PolledPeer`. The new rule of `Evictor` can only hold an eviction back.

## The changed tests

We compared the Java tests token by token, so that moves, renames and merges could hide nothing. None was deleted, and none had to be restored.

| Change | Verdict |
| --- | --- |
| Long tests are tagged `sweep`. | `.ci/run` runs them all. A plain `./mvnw verify` checks less than it did. |
| `FormatTest` and `StoredFields` follow the renames. | As strict. |
| `TaskRunTest` asserts a cause in place of a reason. | As strict, as the worker now goes by the cause. |
| Stories name no revision, and `OpenApiTest` has a new route. | As strict. |
| An expected failure in `MissedSharesTest` has three more seeds. | Stricter. |
| The black box expects an upgraded job to have no skipped or held tasks. | As strict. |
| The swarm requires restarts to end, two of the page's assertions are back, and `LayersTest` has a new rule. | Stricter. |
| The new test of a large cached set | It would have passed if every set were taken for damaged. It now also requires a sound one to stay. |
