# Tests that were made easier

Before 0.5.0, some tests were loosened after they failed. A model that wrote none of those changes judged them again.

| Id | Change | Verdict |
| --- | --- | --- |
| K70 | Share seed 10 left `RandomWorkloadTest` because it failed. | That was wrong, and it is back. It passes now, though its cause is not mended. So the cause has an expected failure that does not rest on a seed: see K54 in [shares](bugs/shares-missed-on-some-mixes.md). |
| K71 | `BusyOwnersTest` went from "within 5% of its share" to floors, then to their mean over four seeds, with lower floors for each seed. | The first step was right, since the old test wanted lanes held to the pace of one that could not gain by it. The later steps hid a real delay: on seed 1 a light lane gets 11.3 slots of the 24 that it asks for. A new expected failure wants over 20 for each of the other lanes on every seed, which is stricter than the old floor of 12. |
| K72 | The knock test allows 16 peers at one door, where it allowed 8. | It is sound, by reading. The limit had been 20, and was tightened later. The old one held on one seed by chance, as seven gave 6 to 13. The test now has three seeds and wants over 40 doors, and the fault that it guards against would leave 11. |
| K73 | The p99 under packet loss must exceed 150 ms, where it was 200. | It is sound. The floor only shows that the simulated loss bites, and a task now goes elsewhere after 150 ms (`RollCall`). The p99 is 199 ms with loss and 1.9 ms without. |
| K76 | Several black-box checks were weakened. | Judged only from [their record](black-box-checker.md), and not run. The 60 s window and the 100 ms for run logs give up nothing that is promised. The 30 s beside wide tasks, the 25 s after a loan and the wait for memory are each now tied to their cause. They do excuse behaviour that K54 and K56 count as bugs. |
| K77 | The judge of shares was eased in three places. | Judged only from the commits' messages. Giving a borrower what held-up lanes cannot use is right, and so is leaving out an error in starts that cost a lane little. The second that a lane must wait is four times the period of gossip, and so more than is needed. It was not tightened. |

One more thing showed while K71 was judged. At `0618dd11` the heavy lane got 27 slots on seed 2, against its floor of 38, and a few commits later the test passed again. That was not traced.
