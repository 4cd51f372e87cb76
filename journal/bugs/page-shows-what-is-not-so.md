# The web page showed old figures as live, and texts as other texts (page-1 to page-7, recheck-jobs-11)

**Found by** a model tester of the web page, in Chromium on five real peers.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| page-1 | With a majority down, views that had been visited still read "10 running". | A source keeps its last value, and the banner hid its failure once the status explained the outage. | The banner says from when the oldest such figures are. |
| page-2 | `frobnicate\r: not found` read `: not found`, and `Starting\033[60G[FAILED]` read `[FAILED]`. | Every move of the cursor erased the line. | A line has a cursor, as in a terminal. If text was drawn over, the page says so, and "As printed" shows all of it. The list's detail keeps control characters. |
| page-3 | A command of three lines read as one, with its `rm` inside a comment. | The browser folded white space. | Commands and names keep it. A list shows a line's end as `⏎`. |
| page-4 | On a phone, a cancelled job looked like one that had succeeded. | The state and the lane were among the columns that are left out. | They stay. |
| page-5 | An idle lane ranked as furthest behind, and one that had started nothing ranked last by wait. | Both ranks read only the history. | Lanes with tasks waiting come first, and an unknown wait counts as the longest. |
| page-6 | A filter by host could not be cleared. | It had no control. | "All hosts" clears it, and the empty list names the host. |
| page-7 | Six smaller faults. | | See below. |

Of the smaller ones: a lane in a paused group now has the badge, and `why` names the group. A task that is wider than its cap no longer reads "at its cap". A search for `.` is refused, as a URL cannot hold that segment. Output is asked for again after a refusal, since its peer may come back. A token of any length is refused in the form, which keeps the focus. Removed lanes are not counted among those out of reach.

K34, a card that stays at "Loading…" in an outage, did not show for the tester, and `outage.test.js` holds that card to its message.

The first cursor kept a line as runs of text, and copied them all at each overwrite. A model tester of the fixes froze the page for 14 s with a spinner of 60 KB (recheck-jobs-11). A line is now an array of cells.

**Tests.** `web/test/fidelity.test.js`. The spinner's test failed on that first cursor, and the other twelve on 0.5.0. The outage of page-1 and the absent peer of page-7 are made by replacing the pool's replies.
