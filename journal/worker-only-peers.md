# Worker-only peers

## The problem

In 0.6.0 any peer could hold shards and votes. When 25 rented machines vanished from beside 5 stable ones, 3,290 of 6,400 accepted tasks were lost. Keeping seats off such machines is simple. The open questions were who watches them, and what they are told of the view.

## Three designs

`WorkerFigures` runs membership alone, on nine stable peers in three zones. In churn, 1,000 workers go silent and 1,000 join in each minute. Messages and bytes are all that the pool sends in a second, divided by the workers. Each figure is from one run.

| Design | Workers | A worker's view, encoded | Idle: messages, bytes | Churn: messages, bytes | All go silent: removed after |
| --- | --- | --- | --- | --- | --- |
| Workers stay on the rings (4ab86fd1) | 400 | 32 KB | 8.1, 444 | 169, 30,800 | 111 s and 219 views |
| Two voters watch each, and send it every view (b10ca4f4) | 400 | 32 KB | 4.2, 213 | 33, 7,700 | 16.2 s and 6 views |
| | 4,000 | 254 KB | 4.0, 210 | 8.5, 3,900 | 16.4 s and 6 views |
| The same, with only an excerpt (chosen) | 400 | 4.3 KB | 4.2, 229 | 8.5, 1,130 | 16.2 s and 6 views |
| | 4,000 | 4.3 KB | 4.0, 225 | 4.2, 293 | 16.2 s and 6 views |
| | 20,000 | 4.3 KB | 4.0, 227 | 4.0, 243 | 16.2 s and 4 views |

The rings miss the 60 s in which holdings must return, as the nine survivors find the dead a few neighbours at a time. We had expected them to unseat stable peers too, but in this run no design did. At 20,000 the whole view takes 1.3 MB. A worker's heap was not measured, only its view. Started at once, 4,000 workers were members in 4.6 s, and 20,000 in 36 s.

At 400 workers the churn made 18 views a second. Changes of workers now wait at least 100 ms for each other; that was not measured alone.

## Choices within the design

These were reasoned, and not measured against their alternatives.

- **Watchers are ranked by disk, suspects included.** Otherwise each false suspicion of a stable peer would move 890 links, and then move them back.
- **Watchers report only what is unusual.** A list of all the workers that each hears would be simpler, but would load the proposer of a healthy pool.
- **A check-in counts only if the worker hears the answers.** Otherwise a deaf worker would stay a member, with its tasks frozen.
- **A worker still answers every call.** It borrows its home's view for those that need all members. Refusing them would have been less code, but `allot drain` and the manual count on any peer answering.
- **Workers hold the pool key.** A weaker credential is not built. It needs more than a second certificate: shards trust whatever a gateway says of its caller, a gateway sees tokens, and HTTPS certificates and sealed secrets come from the key. So such a worker could serve no clients, and stable peers would have to check each kind of message from it.

## With the scheduler, simulated

The load was that of `larkspur.json`, with the deciders, on 4,000 workers of 8 slots. After 60 s, 1,000 were killed and 1,000 joined within one minute.

| | Before | In that minute |
| --- | --- | --- |
| Messages that a stable peer sends a second | 4,100 | 4,600 to 5,700 |
| Messages that a worker sends a second | 3.5 (3.6 with 400 workers) | 3.8 to 4.5 |
| A stable peer's logic, by the simulator's own time, with no codec or sockets | 0.07 cores | 0.12 to 0.15 |
| Links of one stable peer | 3,000, left from filling the pool | falling to 1,540 |

The start wait in that minute had a p99 of 3.0 ms, and was at most 4.9 ms. Nothing was lost, and holdings were back within 13.7 s. With about four views a second, the extra time bounds the cost of a view at about 20 ms for each stable peer, which includes the reruns and the judge's closer polling.

**Shares were not shown to hold.** Over that one minute the worst lane was 22% off, or 18% if the killed runs count, and 90 to 93% of the slot-time counted as served, though slots hardly idled. The minute began only 60 s after a cold start, and there was no calm control, so the cause is unknown. `workloads/larkspur-fleet.json` has a full ten minutes, and has not been run.

Later runs of ten minutes found the cause. With a tenth of that pool and load, killing 100 workers left the worst lane 12% short, with 94% of the slot-time served and next to none idle: the rest is the work of killed runs, which falls unevenly on small lanes. When the 100 leave cleanly instead, every lane is within 1.0% of its due, beyond the slots that drain. So is every lane, within 1.2%, when 1,000 of 4,000 join and 1,000 leave. The start wait there has a p99 of 2.0 ms, and is at most 5.6.

The simulator first ran out of 4 GB here. Each change of a task's speed cancels a timer, and its queue kept 9 million of those. It now sweeps them out.

## On real stable peers

`Fleet`, among the tests of `allot-bench`, hosts many workers in one process, with the real protocol and TLS. Everything ran on four cores of a busy machine.

- **Nine stable peers and 4,000 idle workers.** The workers joined in 90 s. Each stable peer then used 0.12 of a core on its protocol thread, 335 MB at most, and about 1,470 links.
- **The same under the full load failed.** Each protocol thread got 6% of a core, eight peers were suspected, and next to nothing ran. So did a run with 1,000 workers of 32 slots, where the compilers alone took 1.4 cores. These runs say nothing of nine machines.
- They did show a fault. With slow watchers every worker tried every voter, and links grew from 1,470 to 4,400. A worker now tries two stand-ins and then one more every 20 s, pleads only through watchers that answer, and takes detours through them first. The run with 4,000 was not repeated.
- **Three stable peers, 1,333 workers and a third of the load** give each stable peer as many workers as nine would have. At 140 to 160 results a second, each used 0.24 to 0.26 of a core on its protocol thread and 0.4 in all, with 440 MB. Each had a link to nearly every worker, as filling the pool had opened those within the last two minutes.
- All 1,333 were then stopped at once. They were suspects within 6 s, and removed within 22 s. The slowest acceptance meanwhile took 40 ms. While the pool was filling, the slowest had taken 1.1 s.

The black box's three scenarios ran once, two at a time, on those cores, and none passed whole. No task or holding was lost, and the slowest acceptance took 0.5 s. Six new workers ran a command within 2.4 to 3.2 s of their starts, but the first took 8.9 s, of which 3.9 s passed before it listened. In the other two scenarios, three slowed commands that sleep were charged for less than their sleep. One that we traced was charged by its logged speeds. We see no link to workers, but ran no control.

## Membership in detail

These details held when the manual was shortened for 0.9.0.

A worker-only member stands on no ring, and accuses nobody. It ranks the voters by rendezvous hashing, zone by zone (`Watchers`), and checks in with the first two every second, or in turn if they each watch over 400. If one is silent, it visits the next that answers after a random wait of up to 20 s, so that a zone's loss brings no burst of handshakes. If both are, it does so at once, and that voter calls it as soon as a view passes both over. A visit takes no view. It tries two more at once, and then one every 20 s. Each voter calls a worker once that has been a suspect for 2 s, and the worker visits one whose call arrives. Each answer says how lately that watcher has heard a majority, so a worker that is cut off suspends its tasks as any member does.

A watcher tells the proposer, in one report, which of its workers it misses and which others visit it. It calls those that it has never heard, 32 a second, in case all the voters have moved. A worker becomes suspect when all its trusted watchers miss it and it visits nobody. That takes 3 to 4 s, or a moment if its port refuses connections. It is restored or removed like any suspect, but only 128 workers are probed at a time. Changes of workers are gathered for a millisecond for each 16 members, from 0.1 to 1 s. Changes of stable peers do not wait for that.

A worker holds only an **excerpt** of the view: the configuration, the voters and owners, each shard's owner and term, and its own entry. One watcher sends it the parts that have changed (`Briefings`), so other workers' comings and goings cost it nothing. For the few calls that need every member, such as the list of peers, it borrows its home's view. Its epoch can lag for good, so an owner that refuses a call for its epoch names the view to fetch.
