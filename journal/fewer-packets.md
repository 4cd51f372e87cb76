# Fewer packets in a large pool

**Problem.** With 4,000 workers, a stable peer's protocol thread was 12% busy at rest and 35 to 50% at 900 tasks a second. Its profile was flat, and sending and receiving led it. So we counted messages by kind, on nine simulated stable peers with 1,333 workers of 8 slots.

| Sent or caused by each stable peer in a second | 34 starts: before | After | 258 starts: before | After |
| --- | --- | --- | --- | --- |
| Parcels of replication | 547 | 389 | 2,572 | 1,299 |
| Checks | 21 | 0 | 131 | 0 |
| Reports of progress alone | 104 | 23 | 305 | 154 |
| Messages that it only passes on | 224 | 146 | 438 | 338 |
| Pings and their answers | 50 | 8 | 108 | 93 |
| Answers to check-ins, which halve only over 400 workers | 296 | 296 | 296 | 296 |

Each row is the gain of one change, but for the passed messages, which the two above them save.

- **A commit takes eight packets, and a start took up to three commits.** A backlog's results, and its claims on offers, may now wait for 1/200 of its tasks' usual length, 25 ms at most. All of an owner's shards then append in one turn, and share their packets and syncs. Decisions are made at once as before, so the scheduler sees only a slower disk. It begins at 80 such writes a second, below which few would meet. `Pacer` saves packets too, but delays urgent tasks with the rest.
- **Every run of over a second was asked about,** which took a commit and two relayed messages. In a large pool its worker now speaks first. Runs of 0.45 to 1 s so cost a report that they did not before.
- **Every top-up was answered,** in case a report had been lost. In a large pool only a change is now repeated, once. If both are lost, the owner reckons that run wrongly until its next change or its end. Its charge is still the worker's count.
- **A home pinged each worker that did not answer an order.** A check-in now proves the link for 2.2 s, so a broken one is found that much later. Without this, pings would have replaced the answers to top-ups.
- **Watchers of over 400 workers take turns,** so each hears a worker every 2 s, and the worker still hears of the pool every second. A silent worker is suspected up to a second later. At any missed answer, it goes back to both every second. One watcher at 1 s and one at 3 s would save less and detect later.
- **An idle worker offered its slots every second,** and was declined. Its home recalls it when a lane bids, so it now waits 4 s.

## On real peers

Nine stable peers shared 14 cores of a quiet machine, and 4,000 workers from `allot bench-workers` had ten more. Sixty backlogs were sent ahead. Each figure is from one window of about 10 s, in one run.

| Mean protocol thread | Before | After |
| --- | --- | --- |
| Idle, but for 20 tasks a second | 15.8% | 11.4% |
| About 1,000 tasks a second | 40.6% | 26.8% |
| The whole process, at that rate | 76% | 41% |
| Tasks of 50 ms to 30 s | 47.1% at 7,293 a second | 42.0% at 6,421 |

The aim was half of each, and is **missed**. The last row shows no gain for each task. Full slots would give 6,840 a second, and the two windows fell at different times after the fill, so we cannot say whether slots idled. In the simulator both ran 258 a second on each peer, and a story holds the slots over 99% busy.

One try at 10,000 workers, 1,000 lanes and 15 stable peers, all on those 32 cores, **gave no figure under load**. All joined, and the idle protocol threads were 14% busy. Sending 800,000 tasks then took 166 s, and the run's time was up before its first window. The run used 24 cores on average, so it needs more machines.

With shared commits, a story of 400 starts a second takes under 3 parcels for each, where it took 10.9.

## What is left

A submission still takes a commit of its own, and each commit goes to all five seats at once. Each run takes a relayed top-up every 23 s, and four in its first 20 s. At high rates the work for each task leads: admitting, recording and encoding.

## Links and bulk work in detail

These details held when the manual was shortened for 0.9.0.

4. `Shard.flush` appends all this as one batch. On a busy owner, a backlog's claims and results [wait up to 25 ms](fewer-packets.md) for others. When three disks have synced it, the client hears `accepted` and the peer gets its orders. A peer that did not ask for the task has a notice meanwhile, and prepares the command. If it does not answer within four round trips of the commit, or 25 ms if that is longer, the task goes elsewhere. An owner that loses the shard meanwhile tells the next one which orders never left.
