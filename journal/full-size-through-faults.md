# 4,000 real workers, through faults

## The question

With 0.9.0, a power cut of 45 s left one job in a state that kept the whole pool sick, so the later faults of that course only ever met a sick pool. Its causes are mended, and each mend was shown on one machine. That machine cannot show what 4,000 workers do to nine stable peers when they all come back at once.

Does the pool now keep every promise through the same course, and is it as quick as before within a minute of each fault's end, with no operator?

The smallest cluster that answers this is the earlier run's: nine stable peers of four cores in three zones, and 84 machines of four cores with 48 workers each.

## The method

The build was the archive of 0d140cf53. The 4,032 workers had 4 slots each, joined by token, and were started again after 5 s as under systemd. Speeds vary between such machines, and their host took up to half of some machines' CPU. The run cost 237 core-hours.

The load was `blackbox/starts --phases --sleep --per-s 10 --via http keyed jobless`: sixty Zipf teams with backlogs of 50 ms to 10 minutes, and nine small lanes. Three of those sent into one job each over plain HTTP, and repeated a request 50 ms after a failure or after 2 s without an answer, with up to 300 under way in each lane. That is the client that made 0.9.0 sick.

We changed four things in a wrapper that is not kept. Each command reported its attempt's start, its progress every 5 s, and its end. Three teams' tasks were at most once. One more lane sent a chain of jobs, and another sent tasks on four machines. The status and the ledger were read throughout. The client's machine was on no side of any cut, so it could still reach the stable peers that were cut off.

## The course

Waits are those of the nine small lanes together, as ranges over steps of 10 s. The earlier figures are from the same course on 0.9.0.

| From, s | What happened | Wait in ms: median; p99 | 0.9.0 | As quick as before |
| --- | --- | --- | --- | --- |
| 30 | Sixty backlogs arrive. | 28 to 37; 656 to 787 | 100 to 1,104; up to 5,300 | After 20 s |
| 50 | Steady | 13 to 21; 37 to 242 | 31 to 66; 120 to 379 | |
| 449 | All stable peers get SIGTERM, and are started again at 571. | No starts | Not tried | 29 s after the start |
| 692 | 420 workers are killed. | 19 to 28; 79 to 253 | 35 to 58; 180 to 650 | After 18 s |
| 762 | Two stable peers lose power for 25 s. | 16 to 18; 67 to 200 | 22 to 28; 100 to 850 | At once |
| 853 | A zone is cut off for 80 s. | 19; **7,836** at first, then 76 to 164 | 28; 4,200 at first | After 7 s |
| 933 | It comes back. | 23; 534 | 139; 1,260 | After 7 s |
| 1,023 | All stable peers lose power for 45 s. | No starts | The pool never recovered. | 32 s after the start |
| 1,188 | One zone is 2 s away for 50 s. | 21 to 37; 1,368 to 4,911 | 100 to 790; 4,100 to 6,700 | 2 s after its end |
| 1,304 | A stable peer's disk is wiped, and a backup is taken. | 16 to 20; 57 to 100 | | At once |

The backup of 56 MB took 13 s, where 57 MB took 288 s, and `restore --check` called it whole.

A second load on the same pool then met `allot restart --all`. The workers were rolled in about 170 s, and the nine stable peers in 440 s, as each waits for the probation of the one before. No task ran again, and no worker was called `failing`. Waits were 17 to 34; 78 to 449. At the end all workers vanished, and all were removed within 20 s, where 1,372 had stayed members for over 100 s.

## What held

Each of 774,401 accepted tasks got exactly one result, with the right output. No at-most-once task started twice, no attempt went on after its successor had begun, and every success had really ended. No follower in the chain of 1,139 jobs began early, and all 372 tasks on four machines succeeded. Spent plus held never passed what was minted in 94 readings, and the last ones were exact.

176 attempts ran again after the kill, and 1,616 after the cut. All were under 70 s old, so they were not yet old enough to wait for their peer. 118 at-most-once tasks ended as `lost` at those two faults.

The worst team was 3.9% off over the 1,345 s with all faults in them, and 2.8% over the 410 s with the roll. In windows of ten minutes that had faults in them it was 5 to 9% off. No window of ten minutes was free of faults.

## What it showed

- **A stable peer that is cut off, and that clients still reach, holds their requests for about 3.5 s.** A client that met two such peers in turn waited 8 s. Earlier runs had the client on the large side of the cut, and saw 0.4 s. Such a peer [now sends clients away](bugs/a-cut-off-peer-held-its-clients.md).
- **Shares swing for about 100 s after all stable peers come back.** One small team had 2.6 times its share, and then the largest had 30% more than its own, which is 1,000 slots. These figures spread each task's charge evenly over its run, frozen time included, but the status showed the largest team 1,583 slots over too.
- After a cold start, the status tells the operator to check the disk or network of sound peers for 10 to 20 s.

Two suspects were cleared:

- One stable peer was passed over three times during the roll, each time 0.7 s after it got its shards back, and was then relieved. That looked like the cascade of 0.9.0. But its machine had lost 40 to 50% of its CPU to its host, and its JVM was cold. The relief was right, and the roll waited for it.
- The final cancel called 51 of about 16,000 running tasks "cancelled while its peer did not answer", where 0.9.0 had 1,444 that were never traced. All 51 were on two machines, each of which was ending 192 tasks of 48 workers on four cores. We did not keep those machines' figures, so the crowding is a likely cause and not a shown one.

## Our mistake

The SIGTERM was not planned. The command that started the stable peers left a pipe open, so it ran into its time limit, and that ended them. It cost the ten healthy minutes from the surge. It showed that such peers wait out their whole grace period of 60 s, and that the pool then comes back by itself.

## A second question

That roll restarted one build. Does a pool of 0.9.0 roll to this code at the same size, under load and with its long tasks kept? And do the mends of the first two findings hold there?

The same machines and load ran 0.9.0 for 75 s, and then `allot restart --all` rolled them to a677cfe87. It cost about 145 core-hours. These hosts were more crowded: the stable peers lost 3 to 45% of their CPU, a bare call took 9 ms where it had taken 2.4, and the steady median was 28 ms.

- **The roll took 383 s, and no task ran again for it.** Waits were 25 to 87; 118 to 2,093 ms. `upgrade finish` then took a second. Each of 416,882 tasks got one right result, the other checks above held, and the ledger was exact.
- **The roll called up to 26 workers `failing`,** from 137 to 324 s, though each of the 4,041 peers exited exactly once, as asked. The roll of one build had called none so, and stable peers of 0.9.0 ran until 454 s. So this is probably 0.9.0's fault, but we did not trace it.
- **At a zone's cut,** 10 of the Python client's 592 calls in 10 s took over 1 s, and the longest 3.0 s. Before the mend it was 122 of 634, and 8.2 s. The plain client, which ignores `Allot-Slow` until a reply comes, still waited up to 6.3 s.
- **After the power cut, starts were as quick as before only 61 s after the restart,** where the first run took 32 s. The last shard served after about 45 s, and not about 20. Shards had meanwhile come to open a page at a time, but the protocol threads were only 23 to 52% busy, and the hosts were slower. One run cannot tell the two causes apart.
- **Shares** were 21% off in the ten minutes from the surge, which 0.9.0 handled, and 5.6% over the other 895 s. They still swung after the power cut. The mend of that, a419bd9d7, came after this build, and has not run at this size.
