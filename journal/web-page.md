# A page that says only what is so

**The problem.** Tried in Chromium, the page of 0.4.0 showed dead peers as up, an unreachable ledger as 0, and lost output as "Nothing printed.". It had no jobs, and a task could be found only by its id.
Most of the wrong answers had one of two roots: a missing figure was drawn as zero, or two replies of different ages were joined.

| wrong answer | root | now |
| --- | --- | --- |
| A new lane was "closed" for 30 s | The tree was read every 30 s, and the figures every 2. | The tree is read once in each epoch, and a lane is called removed only if the tree and the status are of the same one. Reading it every 2 s would also do, at 1,000 lanes each time. |
| A busy lane that got a child read as idle | Its work matched no leaf. | Work of a former leaf is a row under the nearest group, and counts in its sums. |
| "Nothing printed." | It was said whenever there was no text. | It is said only of a stream that has ended, is empty, and went to no file. |
| "Furthest behind" hid the worst lane | Groups were ranked, then their children. | An order ranks all leaves together. |

## Keeping the reader's place

Every change draws the whole page anew, and `update()` copies the differences. It matched children by position, so a line that came or went replaced everything after it, with its scroll and focus.
It now matches by key, id or class. A library would do the same, but the page is served as written, with no build and nothing from elsewhere.
All settings are in the address, which is what a reload, the back button and a copied link keep.

A view used to list its sources apart from drawing them. Now it names each as it draws, and only those are polled. A refusal is not asked again, and a source waits five times as long as its last call took.

## At scale

A real pool of 5 peers with 1,000 lanes, 2,000 jobs and a million waiting tasks, on a 32-core VM whose load was over 50, one run. The time is from a reload until the view's main table or chart shows.

| view | shown after | one drawing |
| --- | --- | --- |
| Lanes, with the chart | 3.9 s | 107 ms |
| Lanes ranked, 200 rows | 1.1 s | 174 ms |
| Jobs | 2.1 s | 37 ms |
| Tasks | 1.6 s | 36 ms |
| One job | 0.6 s | 22 ms |

The chart's call took 3 s of the first figure. Its last step lasts until each shard is asked, so it showed 2,400 slots received in a pool of 2,000. After a slow read the page now leaves that step out.

## Wrong guesses

- The status and the tree were first read as one value, so that their ages could not differ. A peer that is cut off gives its status but no tree, so a page that was opened during an outage was blank. The outage test missed it, as its tab was open before. Catching the failure would still have left every view waiting for a slow tree. Each is now a source of its own, and a view draws what it has: without the tree, the leaves that the status names, with unknown weights.
- The first line that named waiting lanes used one status. It accused the pool at the start of every job, as a lane's due rises before its use is heard. A lane is now named if it is short twice in a row.
- Keeping exactly the last 200,000 characters of output moved the text under a reader who had scrolled back, at every refresh. It is now cut back to that only when it reaches 300,000.
- Output is not a full terminal. Colours, carriage returns and backspaces are applied, but cursor moves are dropped, so a progress display of several lines repeats.
- A lane's speed was worked out from its slots in use and its slots given up. The first is smoothed and rounded, so it read 40% where each task ran at 25%. The page now gives a lane's slowing in slots, and speeds only for tasks.

## What the page shows, and its limits

These details held when the manual was shortened for 0.9.0.

A peer that died is named above every view for a day, also once it is back. An unfinished upgrade, and a zone whose loss would stop the pool, are named above Lanes and Peers. Peers also shows how far each stop or restart is.

| Button | What it does |
| --- | --- |
| Rerun, on a job | Repeats its failed, lost and cancelled tasks as `JOB.rerun-1`, which mends the job. "Rerun with followers" also repeats the tasks that were cancelled behind it. For new limits, use `allot job rerun`. |
| Rerun, on a task of no job | Repeats a task that did not succeed, unless an earlier rerun of it has yet to end. The keys are `rerun:ID`, `rerun-2:ID` and so on. |

Long output is shown in parts of about 200,000 characters. "Download" saves every byte that the pool keeps, and says how many are missing.

A card whose figures cannot be read again turns grey and says when they were read, and its timers stop. If the page's own peer falls silent, a warning comes within about 6 s, stays in view, and links to the same view on other peers. Each asks for the token again.

The address holds the view and its filters, so you can send it to a colleague. A team's token shows only its own lanes and tasks. The token is kept only for that tab. The page needs a browser from 2024 or later.

The start wait on the page runs from a task's arrival at its shard until it starts. It leaves out tasks that waited for another job, and those of limited jobs. It covers the chosen period, and is rounded up to a power of two milliseconds. The pool keeps waits by the minute for 2 hours, and by the hour for 7 days. When a shard changes owner, up to 10 s of its starts go uncounted.
