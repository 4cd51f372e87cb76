# A page that shows its age, and can act

**The problem.** A model tester used the page of 0.6.0 in Chromium, and killed the peer that served it. The warning was out of view, the tiles said "all are up", and a task of 3 s read "running, 1.4 min". Nothing could be done from the page, waits had no past, and only the last 200,000 characters of output showed.
The page also knew nothing of worker-only peers, stops, holds, skipped tasks or evictions. Each of the 12 tests in `web/test/operating.test.js` failed on the page as it was.

| | before | after |
| --- | --- | --- |
| From SIGSTOP of the serving peer to a warning, one run each | 20.1 s | 4.4 s, and by design at most about 6 |
| The ledger's "Of all", with two groups | sums to 170% | 100% |
| Lowest contrast of a badge | 3.95 | over 4.5 |

## Old figures

The root was that a value counted as old only once a call had failed, and a stopped peer fails none for 20 s. A value is now also old when its call has run for 4 s, when its next reading is 4 s overdue, or when the status does not come. The second case covers a hidden tab and a view that is opened again. Timers count to the moment of the reading, so they stop with it.

- A shorter timeout would be simpler, but the chart's call has taken 3 s in a large pool, and a slow pool would then show nothing.
- Dimming the whole view would need no list of each card's sources. But a peer that is cut off has no tree and a fresh list of peers, which is what an operator then wants to trust.
- At first any slow call raised the pinned warning, which would move the page at every slow reading of the chart. A slow call now dims only its card.
- The other peers' URLs are read ahead, as a dead peer names none. The first version replaced them at each reading, so a peer that was cut off would have emptied the list just when it was needed.

## Actions

The page must know whether a token may act before it shows a button. No call said so, and `GET /v1/rights` is new. Questions use the browser's own `confirm`, which takes only text. Every action is safe to repeat, as an answer can be lost: a task's rerun has the key `rerun:ID`. A task of a job has no rerun of its own, since that would not mend the job.

## The history of waits

| design | why or why not |
| --- | --- |
| In the owner's memory | Not built. Each failover and restart would erase it, and those are when waits matter. |
| A histogram in each usage sample | Not built. It adds 33 numbers to a lane's 4, every 10 s for a week. |
| A ring of rows for minutes, and one for hours | Built, in 3319f413. It needs no expiry, but an idle shard keeps its rows for good, which `ExpiryStoriesTest` forbids. |
| Rows for minutes and hours, which expire | Chosen. A shard has about 290 rows at most, and rewrites two with a usage sample if a task has started. |

Three stable peers and a worker shared two cores of a machine whose load was over 90. They ran 3,000 tasks in 1,000 lanes, and each call counted exactly 3,000 starts. These are the ranges of five calls. Only the last steps had rows, so a full week is not measured.

| call | ms |
| --- | --- |
| `/v1/waits` | 38 to 129 |
| `since=10m` | 58 to 129 |
| `since=1h` | 69 to 120 |
| `since=1h`, through the worker | 168 to 247 |
| `since=7d` | 116 to 253 |
| `/v1/usage?since=10m&steps=60`, to compare | 151 to 377 |

## Output

Every change draws the whole page, so one element of 8 MiB was not tried. The page keeps all that it has read, in parts, and draws one. A download is read again as raw bytes, since text would lose those that are not UTF-8, and a plain link carries no token.

## Left

Why a job was slowed is taken from the results of the tasks that are listed, and says so. A sum for the whole job would need new counts in each queue's row. A task that was slowed and now runs at full speed shows that only once it ends.
