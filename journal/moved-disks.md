# Coming back at other addresses

## The problem

A stress test killed two peers of three and started them on their own data folders at new ports. In 5 of 8 runs the pool stayed down, though every disk was up.
A member took each mover for a copy of a member that it still trusted, and turned it away. Only a view could end that trust, and no view could be agreed without the movers' votes.
The stories had only ever moved all peers, or one.

A new story moves a majority, with old addresses that refuse, are silent, or are swapped among the movers. On 0.3.0 it was still down after 60 s in 11 of 30 seeds
with 2 of 3 peers moved, 6 of 20 with 3 of 5, and 3 of 10 with 5 of 9.

## Options

Probing the old address was rejected on paper: where containers are rescheduled, another peer often listens there, and a probe cannot tell who answers.

The rest were built one on top of the other. The figures are for 60 seeds of 20 to 150 peers, simulated; each step left no failure among 90 seeds of 3 to 9 peers.

| Step | Down after 60 s | Slowest of the rest |
| --- | --- | --- |
| Members note where restarted voters knock from, and ask them to vote. | 8 | 27 s |
| A restarted voter that proposes also decides for itself who is gone (`Originals`). | 4 | 33 s |
| The search for a chair no longer forgets whom it has passed over. | 0 | 53 s |
| Knocks go to seeds and to remembered addresses in turn. | 0 | 16 s |

I expected the first step to be all. In a large pool, though, the survivors hear few knocks, and the one who knows every new address is a mover.
It may take a member for gone only if no majority of the old incarnations answers, and that member has ignored three ballots and 3 s. With a majority, views decide as before, so a copy still ousts nobody.

## Three faults that had nothing to do with moving

- **A copy could stop a pool that had a bare majority.** Answers were kept by disk, so the copy's vote overwrote its original's, and that disk was not asked again. I saw it in the code, and a story then hung on it. A member's answer now wins.
- **Many silent voters at the head of the list stopped all views.** A petitioner shunned each for 10 s, and its timeout grew with every miss, so the first came back before the last was tried.
  With 15 of them no view was made in 55 s. Shunning now lasts while the search does. Voters whom gossip has not heard are skipped too: with the 30 oldest of 63 cut from power, the pool is settled after 18 s, of which 13 s is their time as suspects, and after 43 s without that.
- **Swapped addresses were counted twice.** A draft took two members off its size for each applicant, even those already replaced, and so refused `allot recover`. The swarm found it at seed 102.

## Limits

The swarm's first moves left running peers with seeds that had all moved away. Nobody knew anybody's address, and nothing can mend that: `--join` must lead to some peer.
Its seeds now follow their peers, as names in DNS do. It then passed 500 seeds.

On a real pool of three, two peers were killed and started at new ports, four times over. Each time a task had run within 3 s.
