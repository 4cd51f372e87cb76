# A late request kept a job open for good (core-12, N57)

**Found by.** A model tester of the core, and an earlier trial of the job records.

**How it showed.** A request was refused, as its opening was held up on a link, and was sent again elsewhere. When the opening arrived, the job lacked a task that had succeeded. Apart from that, a copy that came 100 parts late opened its part again.

**Cause.** A gap of keyless tasks is filled only by later requests, and this resend came earlier. A record remembered only its last 100 closed parts.

**Fix.** An opening that got no answer and closed no part leaves no gap, just as if it had been lost. One that did close its part keeps the gap, as nothing else would hold the job open. Letting an earlier request fill a gap was no option, as identical tasks would then stand for each other more often.

From level 6, closed parts beyond the last 100 get rows of their own. A longer list would have been written again with every request.

A keyed task in conflict stayed missing under another key if its first peer had died. Its sender must repeat the request to learn of the conflict, and the home now marks the key as taken in the earlier gaps when it does (`soIsOneWhosePeerDied`). That was not run on real peers.

**Cost.** A small row for each such part, until the job expires.

**What is left.** The job still stays open until it is closed by hand if the late opening's peer dies, or the home moves, before the request is settled. The same goes for a killed generator that is repeated elsewhere or in another order. There the pool cannot tell the rest from other tasks, and a guess would let a job succeed without them.

**Test.** `LateOpeningStoriesTest`. Its `norDoesOneWhosePeerThenDies` is expected to fail. To the home, that history is the same as one in which a further identical task was sent, and its peer died before storing it. Two expected failures in `test_repeated_generators.py` show the generators.

**A try that failed.** We let the close of a part drop the gaps of unsettled requests. That test then passed. In a second story a request's peer died before storing its task, the sender closed its part, and the job succeeded with one task of two. We undid it.
