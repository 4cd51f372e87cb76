# Telling a starved peer from a stopped one

## The problem

Starting [4,000 real peers](real-machines.md) at ten a core removed 70 healthy ones. We reproduced removals with real peers on three cores of a shared machine, in two ways:

- *Uneven*: 35 peers start at once on one core, and join 20 on the other two. A run lasts 210 s.
- *Spin*: 30 peers, ten a core. Then one core gets 150 busy loops for 120 s.

Even crowding at this scale removed nobody: 120 or 200 peers on six cores.

The logs gave one cause for nearly all: **the suspect had said nothing.** A JVM's compilers took two thirds of its share, and one cold turn of the protocol thread, such as reading the first view, lasted up to 19 s.
No rule about pleas or steady links could help.

The simulator (`CrowdedStart`) showed two more, which feed on themselves. The seeds sent the whole crowd on to the first two dozen members, which drowned in handshakes. Later, views alone filled the cores,
and each false suspicion made two more views. Petitions that came during an election skipped the spacing between views, too.

## Options

| | |
| --- | --- |
| A longer timeout, or one that a peer asks for | Not built. It delays the removal of stopped peers as much. |
| Trust the kernel's acknowledgements | Not built. A stopped process has those too. |
| Neighbours probe, and tell the chair | Not built. A second proposer would not hear them. |
| **The proposer shakes hands with the suspect** (`c75518a`) | Handshakes already ran on their own thread and need no new message, so a peer of 0.2.0 answers too. |

Healthy peers removed in real runs. The uneven runs end before the pool is at rest, and the first of 0.2.0 had not admitted everyone.

| | Spin | Uneven |
| --- | --- | --- |
| 0.2.0 | 16, 15, 4 | 0, 14, 6 |
| Probes excuse for 45 s, and 20 s more for every four starved peers (`3f3576d`) | 0, 1, 0 | 0, 0, 1 |
| For 180 s once four are starved (`111434b`) | 0, 0, 0 | 0, 0, 1 |
| **Counting only what that proposer saw** (`55b3ab5`) | not run | 0, 0, 0 |

The limit exists because a hung protocol answers probes too, and we set it too tight twice. With a flat 45 s, 300 busy loops still cost 3 peers against 14, and 50 peers on a core cost 10 against 8, though every probe was answered.
The last removal was by a voter that had just taken over, and had heard none of the pleas. Suspicions did not fall: 11 to 54 a run, against 3 to 40.

In one spin run we stopped two peers. The one on a calm core was removed after 21 s, and the one on the crowded core after 27 s.

## Fewer and cheaper views

A roster and its rings were sorted afresh for each view: 2.6 ms at 4,000 members under the quick compiler alone. Made from the last by copying, they take 0.33 ms (`303e9cc`).
The proposer also spaces routine views by the number of starved peers, and members ration the joiners that they send on (`67f4d9b`). We did not measure those two apart.

Simulated, at ten peers a core with compilers busy for 90 s. Both builds are charged the same for a view, and the three seeds have cores of their own.

| | At rest after | Epochs | Suspicions | Removed |
| --- | --- | --- | --- | --- |
| 400 peers, 0.2.0, 10 seeds | 118 to 126 s | 85 to 227 | 14 to 42 | 21 in all |
| 400 peers, `3f3576d`, 12 seeds | 106 to 122 s | 59 to 114 | **27 to 125** | 0 |
| 2,000 peers, 0.2.0, 3 seeds | 284 s to over 400 | 363 to 471 | 39 to 89 | 3 to 5 |
| 2,000 peers, now | 117 to 122 s | 33 to 39 | 30 to 49 | 0 |
| 4,000 peers, now | 118 to 122 s | 30 to 58 | 29 to 44 | 0 |

About a quarter of the shards are still closed during such a start, as before: they go to newcomers whose code is cold.

`67f4d9b` also waited up to 10 s longer before suspecting an idle member of a starved pool. That gave 16 to 97 suspicions among 400 and 24 to 37 among 4,000, but kept a stopped peer for 26 s, so it was removed.

## Failover on starved cores

`blackbox/run owner-killed owner-vanishes`, with five peers, the load and four busy loops on two cores. The target is 3 s.

| | Killed | Stopped |
| --- | --- | --- |
| 0.2.0 | 2.7, 5.7, 7.1 s | 7.0, 10.2, 7.2 s |
| `111434b` | 2.2, 3.7, 2.5 s | 4.6, 3.9, 3.1 s |

We expected membership to be the cause, but a killed owner was suspect within a second. Most of the gain came with no longer repeating requests for patches (`444ba1f`).
A stopped owner did wait out the pool's patience, so a late owner is now probed too (`de68dac`): it was suspect after 2.0 to 2.2 s instead of 2.2 to 2.8.
A profile of the time that is left showed only ordinary work, short of CPU.
