# False figures and causes on the page

**Found by.** A model tester in a real browser, on three peers and a busy machine.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Work was "lost" though every task succeeded at once. | A shard takes a claim to run from its grant. One that spanned a sample of usage and was then given back was written off as lost work. | The worker's own figure bounds what was lost, and a claim with no allowance lost nothing. |
| Lanes were "held back by tasks that are never slowed". | The cause `slots` also covers room that is kept for a larger task, and tasks within their share. | The words say so. |
| A lane was "short" above its due, or "over" with nothing running. | Causes and borrowers came by gossip, beside fresh counts. | Each is given only if the counts agree. |
| Two lanes with `--memory 70G` were "short" in most looks, though they got 109 and 113% of their due. | Their tasks were 8 slots wide and their due was 3, so they had it in turns. | The note says if a lane was served in full over the period. |
| A backlog of 50 was given as 25 while its shards were down. | Gossip stood in for a shard that did not answer in 1 s. | That lane is unknown. |
| "Furthest behind" put well-served lanes first. | It took the worse of the period and the instant. | It ranks by the slots lacked over the period, and shows them. A first mend went by the part of the due, which put idle and tiny lanes first. |
| The last of five tasks was behind eight. | One shard's count was multiplied by the number of shards. | The lane's backlog bounds it. It is still an estimate. |
| The search denied a job. | It showed the task's 404 before the jobs had answered. | It waits for them. |
| A death vanished once the peer was back. | The view forgot a peer's earlier life when it joined. | From level 7, a member's entry keeps the time of its last death, also if it was restarted before anybody suspected it. The status lists it under `returned`. |

**Reproducing the lost work was the hard part.** Fourteen simulated pools with pauses and up to 60 lanes showed none, nor did a real pool with two lanes. Three real peers of 0.8.0 with 300 lanes on crowded cores showed 9.9 slot-seconds in 50 s, in lanes with no second attempt. Our first mend noted the give-back in `Meter.ended`, which a give-back never reaches, and a real run still showed 136 ms. The simulator shows the bug once tasks arrive for a worker that is paused for 2 s: 299 to 868 ms before, and none now.

**Tests.** `LostWorkStoriesTest`, `TrueCauseStoriesTest`, `PeerStoriesTest`, and `outage.test.js`, `lanes.test.js` and `jobs.test.js` in Chromium.
