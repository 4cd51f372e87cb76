# Many small peers: why their slots idle

**Problem.** 960 peers of 8 slots, with 100 ms tasks, kept 68% of their slots busy. The target is 92%.

**A model.** In the simulator, 240 such peers ran the lanes of `short-tasks.json` with round trips of 3.3 ms. A throwaway observer kept a peer's loop busy for a fixed time for each message that it sent.
An owner there has a quarter of the tasks that it has among 960 peers, so the cost is four times a real one. We chose 150 µs because it gives about the real figure. It is a fit, not a measurement.

With free messages, all slots were busy. So distance is not the cause, and workers ask far enough ahead. With the cost, one owner's loop filled: it sent over 6,000 messages a second where the median owner sent 1,700, and only 2,300 without relaying.
Its lanes then fell behind, the other owners passed it their offers (2.5 messages a task, up from 0.2), and the slots idled while those offers queued.

| Slots busy, over 3 s of one run each | 150 µs | 200 µs | 280 µs | 400 µs |
| --- | --- | --- | --- | --- |
| Three replicas, at `f0299326` | 85% | | | |
| No relaying at all | 99.9% | | | |
| Lanes spread at a quarter of the rate | 99.7% | | | |
| Workers ask ahead for round trips of up to 150 ms, not 60 | 99.5% | | | |
| Those two together | 78% | | | |
| A little later, as it was | 99.8% | 67% | 49% | 20% |
| Links for busy pairs, for all messages | 99.9% | 99.7% | 44% | 57% |
| Four replicas, at `043ea7fe`, without such links | 65% | 62% | | |
| **Links for busy pairs, for reports and orders** | 99.8% | 69% | | |
| That, and lanes spread at a quarter of the rate | 99.8% | 83% | | |

The pool flips between a full state and a congested one, so single figures near the edge mean little. Only less relaying lowered the busiest owner's load by much.

**Chosen** (`71695404`). A worker that sends an owner three reports in a second dials it, two owners a second at most, and uses the link from the next second on. The owner answers on it. Both go back to the home after 10 quiet seconds.
Links for every pair would be 256,000 among 4,000 peers, most of them idle. Calls keep their own way, as an owner drops a submission that another has overtaken.

**On real machines no gain has been shown.** 216 peers ran on 9 machines of 8 cores, and a throwaway build of `71695404` switched the links on and off every 20 s. The run was cut short 70 s into the load, while the peers were still warming up.
By the ledger, the slots were 50 to 65% busy with the links, then 59 to 65% without, then 55% with them. Owners there have a quarter of their load among 960 peers, so probably something else held that pool back, and we did not profile it. The 960 peers were not run again, and the target stands as **missed**.

**What is left.** Offers still go to an owner that is too busy to use them. Also, when every lane wakes on an idle pool, all owners send tasks to the same free slots: among 960 simulated peers, each start of the first seconds cost about 25 claims.
