# An old pool at its limits

## The question

The target is a pool that keeps 48 million results and a million jobs. The largest history tried was [26 million](a-day-of-history.md), on three stable peers that shared four cores with their client, and shards have since come to open and write their snapshots a page at a time.

Does a pool of the full age still serve, through a crash, the refill of an empty peer, a backup under load and the expiry of everything? And does anything grow over an hour?

Peers that share a machine also share its disk and page cache, which hides what a refill and a backup cost. The smallest cluster that answers this has four stable peers, so that one can be wiped, and a client.

## The run

`blackbox/old-pool` drove the archive of 1d8352842, on four machines of eight cores. That is before backups were deflated side by side. It is one run, and the hosts withheld 2 to 14% of these machines' time. The script checks every answer, and found none wrong.

| What | It took | Another lane's tasks meanwhile, ms: median; p99; longest |
| --- | --- | --- |
| At rest, new | | 24; 97; 97 |
| Running a million jobs | 182 s | 94; 297; 1,590 |
| A page of 100 jobs | 0.05 s | 25; 66; 66 |
| Making 47 million more results, by cancelling arrays | 36 minutes | 54; 191; 1,600 |
| 900 tasks a second, and reads of old jobs | 60 s | 27; 83; 123 |
| 1,000 clients that poll | 240 ms a page | 28; 69; 87 |
| A backup of 2.6 GB | 492 s | 28; 79; 351 |
| An array of 999,999: sent, and cancelled | 40 s, and 5 s | 45; 120; 131 |
| At rest, beside 48,000 limited jobs | | 24; 44; 44 |
| 900 tasks a second beside a backup, while one peer crashed and another was wiped | 600 s | 42; 183; **7,852** |

Each peer kept 9.7 GB on disk. Its memory was 1.3 to 1.6 GB after nine minutes and after an hour, and its open files went from 230 to 500.

## What it showed

- **Calls do not grow with the pool's age.** At rest it is as quick with 49 million results as with none.
- **Something held up calls for 8 to 14 s in the last row.** The script keeps no times of single calls, so we cannot say whether that was the crash, the wipe or a relief. It was not traced.
- **A refill is slow.** After six minutes the wiped peer had 3.5 of its 9.7 GB, though the other three kept three copies meanwhile.
- **One peer was relieved eight times.** Its host withheld twice as much time from it as from the next, so the relief was probably right.

The second backup went through the crash and the wipe, took 951 s, and checked as whole. The wiped peer had all its data within 21 minutes. We then let all results expire at once. After 12 minutes each disk was down to about 5 GB and all shards served, and we ended the run there, so we have no waits for that span.
