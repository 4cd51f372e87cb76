# Asking again for a patch

All figures are simulated, on three peers of which one restarts on an old disk.

## The problem

A copy that awaited a patch repeated its request every 200 ms, and a busy source read the patch again for each repeat, until [pools collapsed](packets.md#a-collapse-that-this-found).
The first fix had the source answer only the 4th, the 16th and every 64th repeat. That put the cure far from its cause, and made a lost answer cost 0.8 s.

## Options

- **Busy:** 64 shards, and each patch keeps its source busy for the time given. Seconds until every shard is whole.
- **Loss:** one shard, and a fifth of all messages lost. Mean and worst seconds until it opens, over 200 seeds.
- **Cut:** the link fails as the answer leaves. Seconds from its return until the shard is whole, in steps of 0.1 s.

| | Busy, 50 ms | Busy, 200 ms | Loss | Cut of 1 s | Cut of 13.5 s |
| --- | --- | --- | --- | --- | --- |
| Repeat every 200 ms | 16.2 | 218 | 0.24, 0.8 | 0.3 | 0.2 |
| The source thins repeats (`84ae357`) | 7.2 | 25.8 | 1.03, 32 | 0.9 | 0.8 |
| The wait doubles, up to 12.8 s | 10.8 | 45 | 0.44, 13 | 0.5 | 12 |
| The wait quadruples, up to 12.8 s | 8.8 | 32 | 1.04, 30 | 3.3 | 3.6 |
| The wait doubles, up to 3.2 s (`02c1fed`) | 10.8 | 45 | 0.42, 9.4 | 0.5 | 2.4 |
| **Repeat a probe** (`444ba1f`) | **7.2** | **19.4** | 0.37, 2.8 | 0.3 | 0.2 |

We expected back-off to be the general fix. But a timer cannot tell a late answer from a lost one, so each setting gives up one column for another, and none beat the thinning on a busy source.

## What is kept

The asker repeats a request for an *empty* patch, which costs the source no read. Links keep order, so if its answer comes first, the real request or its answer is lost, and only then is it sent again.
If a network does reorder them, a patch is read once more, which harms nothing. A probe needs two more messages to get through, so under heavy loss it is slower than plain repeats.

The probe is an ordinary request, and release 0.2.0 answers it. Two things are worse while releases are mixed; both are only reasoned about.
A new source answers every repeat from a 0.2.0 asker. A 0.2.0 owner takes a probe for the end of the patch, so it may bench a replica whose long patch is slow.
