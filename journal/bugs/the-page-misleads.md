# Seven ways in which the page misleads (screens-3 to screens-9, open)

**Found by.** A model tester of the web page, on five real peers.

| Id | How it shows | Cause |
| --- | --- | --- |
| screens-3 | Kill the peer of a lane's one long task. Its "Of due" falls from about 100% to under 1%. | Lost work is refunded, and the page has no figure for it. |
| screens-4 | Kill a third peer of five. For some seconds the pool "has recovered", while its shards are out of reach. | The status still marks each shard as serving. |
| screens-5 | Open a finished task whose peer is down. Its output "was not kept". | The reply skips to the result's tail, as it does for output that was cut. |
| screens-6 | Press a task's Rerun twice. Nothing starts the second time. | Both presses use one key, so that a lost answer is safe. |
| screens-7 | Hold a job whose tasks all run. There is no mark, and no Release. | The page goes by the count of held tasks. |
| screens-8 | Press Hold, and release the job from elsewhere. The page still calls it held. | An action's outcome outlasts the state that it describes. |
| screens-9 | At a phone's width, the lanes' waits are cut off. | The table is wider than the screen. |

The tester also saw a time of finishing on a job that was being rerun, a lane at 174% of its due leading "Furthest behind", 575 slots received in a pool of 120 with sleeping tasks, and no word that the chart of waits is logarithmic.

**Fix.** None was tried.

**Tests.** `dead-peer.test.js` and `misleading.test.js` show the seven in Chromium, and are marked `todo`. That of screens-4 is given its status, which `MisleadingReportsStoriesTest` shows a peer to send. Node does not complain when a `todo` test passes, so take the mark off with the mend.
