# Overload that does not feed itself

**The problem.** In 0.3.0 each shard held 20,000 tasks a lane, first in first out, with no deadline, and a caller sent its whole call again after 1.5 s.
Once the line was longer than that, copies filled it: with syncs up to 700 ms slower, a simulated pool fell from about 6,000 tasks a second to 908, and acknowledgements took 68 s.
Its window also shrank as the lane starved. And nothing kept admissions from taking the CPU that running tasks needed.

**Two things can be short, and they need different signals.**

| Short of | Signal | Control |
| --- | --- | --- |
| The loop's time | Its timers run over 5 ms late | `AdmissionRate`: the peer admits as fast as its tasks finish |
| The disks, or a follower | A commit takes over four times what it does under light load | `CommitWindow`: 150 tasks for each ms of a light commit, from 250 to 8 MiB |

Only reasoned about: one window on commit time alone. Against the least time seen, random slow syncs look like a queue and close it. Against the mean, it lets admissions take half of a
saturated loop. A window for each shard with no rate cannot share by weight, as lanes on different shards of one peer never meet. So there is one `Intake` for the peer.

**Refusing must cost less at each step back.** The owner refuses what would wait over a second. The gateway's window for the lane then narrows, so that about a sixteenth of what it sends is in vain.
The HTTP server refuses that lane's long bodies unparsed for a moment. A caller asks whether the owner has its call before it sends it again.

## Simulated

`OverloadStoriesTest`: three peers, one shard, and a charge for each row, result and task sent. Its best rate is 10,000 a second.

| Floor of the rate | Run a second, of 100,000 offered | Longest answer |
| --- | --- | --- |
| 2,000 a second more than finish (never committed) | 8,624 | 1.3 s |
| The larger of the two (`015685f`) | 9,346 | 1.3 s |

Lanes at 3:1 had 65,250 and 21,750 tasks accepted. With syncs up to 100 ms slower, one lane stored 150,000 a second with no refusal.

## Real peers

Three peers of 1,000 slots, held to six cores of a 32-core VM whose load from other work was 20 to 45. Requests of 1,000 tasks of 10 ms came at a fixed rate for 14 s, whatever the answers.
Each row is one run, and runs of one build differ by a fifth.

| Build | Offered a second | Finished | Accepted | Longest answer |
| --- | --- | --- | --- | --- |
| 0.3.0 | 32,000 | 32,100 | 32,000 | 0.2 s |
| | 350,000 | 25,000 | 50,000, and 188,000 tasks `unknown` | 3.9 s |
| `015685f` | 45,000 | 45,200 | 45,000 | 0.5 s |
| | 450,000 | 30,300 | 43,800 | 1.4 s |
| `a187047`: a smoothed floor, and refusal unparsed | 45,000 | 43,000; 39,600 | 45,000; 42,300 | 0.3; 1.2 s |
| | 450,000 | 40,000; 33,000 | 42,000; 32,300 | 1.4; 1.3 s |
| `9d90342`, with the new scheduler | 42,000 | 41,300 | 42,000 | 0.4 s |
| | 50,000 | 29,900 | 33,100 | 1.5 s |
| | 350,000 | 34,900 | 33,700 | 2.1 s |
| | 420,000 | 36,900; 36,400 | 38,900; 33,500 | 1.5; 1.9 s |

So ten times the load leaves 84 to 89% of the best run, short of the 90% that we aimed at, and one answer took 2.1 s. The rate no longer depends on how great the excess is.

On an otherwise idle machine, by the same method, with one new pool for each row:

| Build | Finished, of 65,000 offered | Of 650,000 | Ratio | Longest answer |
| --- | --- | --- | --- | --- |
| `8d7bdfa` | 55,400 | 54,000 | 97% | 1.6 s |
| `b047d65` | 58,500 | 64,500 | 110% | 1.7 s |
| | 53,000 | 61,400 | 116% | 1.5 s |
| | 62,500 | 54,900 | **88%** | 1.6 s |

Every answer came within 2 s, and none was `unknown`. The mean under ten times the load is above that near capacity, though one pool of four missed 90%.
The first pool also finished 50,800 of 50,000 and 52,500 of 80,000, so the dip just over capacity did not come back. The heavy step ran last, on warmer peers, which favours it.
`b047d65` has [compiler flags](cpu-for-a-task.md) that were not kept. The view changed once in two of the ten steps, and I did not find out why.

## Wrong guesses

- **That the floor could follow each period's results.** They come in bursts, the floor rode the peaks, and 1.4 times as many tasks came in as finished.
- **That a late loop is an overloaded one.** On a crowded machine it is late whatever it admits, and four clients that loaded a backlog were refused with nothing running.
  Bearing 50 ms of lateness when few tasks finish (`98ddfa9`) loaded 131,000 a second, against 57,000 for 0.3.0, but raised another lane's median acknowledgement from 22 to 110 ms. That is the wrong trade.
  Now such a peer drops at once to one piece for each commit (`9d90342`): 51,000 to 53,000 a second and 24 to 27 ms, beside 52,000 to 56,000 and 21 to 23 ms for 0.3.0, at a load of 110.
- **That timeouts were the only source of copies.** A shard that was briefly unwritable was sent each call again after 1, 2, 3 ms and so on: 8,284 copies in the test of slow syncs.

## What a sender sees

These details held when the manual was shortened for 0.9.0.

Use `wait`, or `GET /v1/results`, in place of polling where you can. One client that awaits each answer before it asks again is never paced. When a token's calls of the same `GET` overlap and exceed the limit above, they share one answer. That answer is read after all of them have asked, so it is never stale. Copies of a long list go out 20 ms apart.

When a pool is sent tasks faster than it can store them, it admits them by weight. A lane that sends no more than its part goes ahead of the others. Other lanes' tasks wait for about a second, or for 8 s if their lane has only one request at that peer, and are then `refused`. For up to half a second after that, that lane's requests of over 4 KiB may get 503 with no `tasks`, which means that nothing was stored. Send them again after `Retry-After`, as the command line and both clients do.
