# Nothing ended the halt for a restart in a pool of three (rolls-2)

**Found by.** A model tester of stops and restarts, on real peers.

**How it showed.** An idle peer was restarted while a task elsewhere waited for one that it had submitted. No task started again. A cancel and a `--task-wait` both succeeded, and did nothing.

**Cause.** The grant cordons a pool of three, and its holder exits when no task runs. Every request passed over a peer with a grant, and the call took "nothing left to change" for success.

**Fix.** A request now changes the task wait of such a peer, and nothing else. The peer then exits, and the others' tasks run on. After 30 s the command and the status say so. A cancel calls off the rest, and fails with that peer's name and this way out.

**Why the cancel is refused.** In a pool of three the peer exits as a member, on its own judgement, so no view can promise that it will stay. That would need a further stage in which the peer confirms the cancel. It was not built, as the task wait ends the halt and kills nothing.

**Test.** `StopRequestStoriesTest.aTaskWaitEndsTheHaltOfAPoolOfThreeAndACancelSaysThatItCannot`.
