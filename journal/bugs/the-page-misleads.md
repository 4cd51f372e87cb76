# Seven ways in which the page misled (screens-3 to screens-9, part of N27)

**Found by.** A model tester of the web page, on five real peers.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| screens-3 | When the peer of a lane's one long task died, its "Of due" fell from about 100% to under 1%. | Lost work is refunded, and there was no figure for it. | Usage has `lost_ms` (level 6), from rows that shards kept already, and the chart names it. |
| screens-4 | For some seconds the pool "had recovered", while its shards were out of reach. | An owner's last report outlasts the loss of its replicas. | The status counts no shard as serving that the view gives too few copies. |
| screens-5 | The output of a task whose peer was down "was not kept". | The reply skips to the result's tail, as it does for output that was cut. | A peer keeps a stream's start, so a gap there means that its copy cannot be had. The page says that, and asks again every 5 s. |
| screens-6 | A second press of a task's Rerun started nothing. | Both presses used one key, so that a lost answer is safe. | A press takes the first free key, unless the last one is in doubt or its task has yet to end. |
| screens-7 | A held job whose tasks all ran had no mark, and no Release. | The page went by the count of held tasks. | A job has `on_hold`. |
| screens-8 | A job that was released from elsewhere was still called held. | An action's outcome outlasted the state that it described. | The view says it, by `on_hold`. |
| screens-9 | At a phone's width, the lanes' waits were cut off. | The table was wider than the screen. | A phone gets only the p99, and narrower names. |

A job that is being rerun no longer shows a time of finishing, and the chart of waits says that it is logarithmic. Those two have no test.

**Left as they are.** "Furthest behind" ranks by the slots that a lane lacks now or lacked on average, so one at 174% of its due can lead. Sleeping tasks can receive more slots than the pool has, which is the open bug N65. A job's count of slowed tasks (N27) covers only those that its view lists, and its sentence says so.

**Tests.** `MisleadingReportsStoriesTest` has screens-3 and screens-4. The others were expected failures in Chromium, and are now in `operating.test.js` and `outage.test.js`, which saves starting two pools. The browser's test of screens-4 is gone, as it fed the page a status that peers no longer send. That of screens-3 passed if the history stayed or the loss was named, and now demands the second. A test of scrolling now uses a narrower phone, as the table no longer scrolls on the usual one.

**Lost work was counted beyond its peer's death (recheck-calls-8).** A later model tester got 25 lost slot-seconds for four short tasks that had used at most 7. We first blamed the time until the worker is suspected. But samples of usage presume that a suspect's runs go on until their allowance is spent, and all of that was reported as lost. From level 6 on, a lost run also records what it had used when its worker became a suspect, and only that is reported. It can still be about 2 s too much for a peer that fell silent, and up to 10 s too little for one that was only cut off. `MisleadingReportsStoriesTest.lostWorkEndsWithItsPeer` failed before. On real peers that first fix still gave 20 s for about 6, where it had been 25. A new owner guesses a run's use from its age, so the time at which the view suspected its worker now bounds it too. An owner that begins with the worker's removal takes that to be 13 s earlier. The next story shows that, and three real runs then gave 7.5, 8.3 and 9.2 s.

**Cost.** A question about usage scans the lost runs of each hour that it spans.
