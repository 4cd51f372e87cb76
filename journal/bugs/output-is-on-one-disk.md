# Long output was lost with its peer's disk (N5)

**Found by.** It was known from reading.

**How it shows.** `allot logs` has only the last 4 KiB once the task's peer is gone, unless that was a worker-only peer with a file store.

**Cause.** Only worker-only peers copy output to the store.

**Fix.** Every peer now copies a stream that its result cannot hold. Doing only that would have let a lane that prints much lose its collected files to the quota, and fill a local pool's disk. So copies have room of their own, which is a hundredth of the lane's quota, and a stable peer makes none beyond it. Its stop at first waited for no copy, or an outage of the store would hold up a roll.

A model tester broke the first version twice. A copy that did not fit made its peer call a nearly full store away for good (recheck-keep-1), so such a copy is now dropped. And each peer took the whole hundredth between two counts, and the excess was charged (recheck-keep-2), so these copies now have keys of their own and are never charged.

**Cost.** A task that prints over 4 KiB waits for one write to the store, for at most a second. If over four copies are under way, it does not wait. The store may hold 1 GiB more for each lane, by default, or that much for each peer that prints it within one minute.

**Later.** A result now [says where its output is](../where-output-is.md), and owed copies outlast a restart (recheck-keep-7). That entry replaces the waits and bounds given here, and the tests of copies are now in `StoredOutputTest`.

**Tests.** `test_output_outlasts_its_peer`, on real peers, failed before. `FileStoreTest.aStablePeersOutputIsBoundedAndTakesNoRoomFromFiles` holds the bound.

## Copies that were dropped

A model tester saw that a copy, or a collected file, was sometimes never written. Reading the code for that gave four causes.

| Cause | Fix | Test in `SweepFaultsTest` |
| --- | --- | --- |
| The mend of recheck-keep-1 dropped a copy whose one write failed. | It stays owed. The store does not count as away for that, so the peer pauses instead, for a second more after each refusal, up to a minute. | `aCopyOfOutputThatMeetsAPassingFaultIsStillOwed`, `itIsTriedSeldomAndTakesItsRoomOnce` |
| A stable peer made no copy until its view said that the pool had a store. That is soon after a founding or an upgrade's finish, but not while the store is away. | It owes the copy until then. | `aCopyOfOutputWaitsUntilThePoolHasTakenItsStore` |
| A collector that tried again after its reservation had lapsed was charged twice, if its lane was too slow to list again. It then dropped files that fitted. | A collector remembers which pieces it has room for, and never asks for those again. | `aCollectorKeepsItsRoomThroughAnOutageThoughItsLaneIsSlowToList` |
| The tester's script refused probes from the first write on, until it had seen both writes. A peer probes when a call takes a second, so on busy cores the second write could never come. | None is needed. A mock that took 1.6 s for each look at a piece gave the same timeout. | |

All four tests failed before. The first two causes also showed on real peers, and no longer do. The third was not tried on them. The tester's one failing run with no fault fits the second cause, but its logs are gone, so that is a guess.

**Cost.** A peer that owes a copy to a full store tries one write a minute.

## A drained peer dropped the copies that it owed (steward-1)

A model tester of the operator's tools ran 1,200 short tasks beside a healthy bucket that took 100 ms a call, and drained their peer. It said `drained`, and 1,081 outputs were gone.

**Cause.** A stable peer queues the copies that a slow store cannot take at once. One thread made them, and no exit waited for it.

**Fix.** A drain, a restart and a stop now wait for those copies, until none has been made for 30 s. The queue is worked off four at a time, and a copy that does not fit into it is logged.

**Cost.** A roll takes longer by each peer's queue, which is 8 minutes for a full one at that latency. `--task-wait` and `--grace` bound that. An outage adds up to 30 s.

**What stays.** The queue holds 10,000 copies, and is forgotten if the peer is killed, or exits in a longer outage.

A tester of that fix queued one lane's copies behind 1,200 of a lane that had no room, and lost 19 of 20 (last-store-2). Turning those down did not count as progress, and now does. The same tester drained a peer just after its store had been mended, during the pause between two tries, and lost all ten copies (last-store-4). An exit now ends that pause, and waits at least 5 s for the try (`anExitEndsThePause`, which failed before). A drain does that once, at its start, so a store that is mended while its last tasks run can still be missed.

**Tests.** `aStablePeersExitWaitsForTheCopiesThatItOwes` and `itWaitsHalfAMinuteFromTheLastThatWasMadeOrFoundNoRoom` failed before.

**Run later on the code before the mend (91a3c143).** `test_output_outlasts_its_peer` fails there.
