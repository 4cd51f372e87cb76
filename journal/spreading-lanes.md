# Spreading a busy lane

**Problem.** A lane lived on its first 4 shards for good, as a key's hash picks its shard, and only that shard knows whether the key was used.
So one lane could use four owners' threads, however large the pool. On 40 machines the busiest owner finished about 11,000 tasks a second at most.
At 400,000 a second, the heaviest lane of `short-tasks.json` would need 12,800 of each of its four.

## The design

A lane's width grows to a multiple of itself, by an ordinary revision of the lane tree. With `hash mod width`, a key then stays or moves to a *new* shard, never between old ones.
Nothing is copied. Three rules keep a key to one task:

1. A shard takes a new key only if it is the key's shard in the tree that it knows. Otherwise it answers "moved", and the gateway reads the latest view and tries again.
2. A gateway first asks the key's former shards, at most two, whether they hold it. If one does, the task goes there and is a duplicate or a conflict.
3. A former shard answers only once it knows the wider tree and has committed under it. So neither it nor any later owner can take the key afterwards. That costs one commit for each term and tree, not one for each question.

A key that the gateway has just made up skips the search. [That had a hole](#a-made-up-key-that-came-back).

| considered, and not built | why not |
| --- | --- |
| Copy key rows to their new shards | A transaction across shards for each key, and a week of keys to move |
| Keep every key on the first four shards, and only the tasks elsewhere | Two commits for each submission, and the four still write for every task |
| Spread only made-up keys | A client that retries safely brings its own keys |
| Put every lane on all 64 shards | Sixteen times the gossip and the metrics, and every lane would feel the loss of any shard |

**What it costs.** The search is never dropped, although the old keys expire; nobody yet tells the gateway when. It costs a round trip, and 3% of the owners' threads when seven lanes had spread.
Counting or cancelling a job now reads the latest view first, or it could miss a new shard. A feed reader skips a shard's past up to its lane's first result, or a follower would stall on each new shard.

The swarm's admin now widens lanes at random: 2,000 seeds passed at the first try.

## When to spread

Each figure is the mean of 15 s on 40 machines, with a throwaway switch.

| thousands of tasks a second | no spreading | at 1,500 starts a second on a shard |
| --- | --- | --- |
| As the scheduler was at `8d7bdfa` | 158, 174 | 149, 158, 172 |
| With no rationing | 189 | 194, 198, 206 |

**Our wrong guess** was that hot shards held this pool back. They did not: with 64 shards on 40 machines, no owner's thread was over 77% busy, and spreading seven lanes gained nothing that we could see.
So the threshold is 3,000, about a third of what an owner can do.
At 80 machines eight or nine lanes spread, and the busiest owner then finished 8,000 a second, against the 10,800 that the heaviest lane alone would have put on it. We had no time for a run of that size without spreading.

One lane alone on those 80 machines, in one run, spread to 16 shards after 5 s and to 64 after 15. It finished 96,000 tasks a second on 16, and 75,000 to 81,000 on 64, where the busiest owner finished only 1,300.
Few tasks waited then. We think that its one follower of the feed set the pace, as each page waits for the slowest of 64 owners. So the second step has not yet shown a gain.

[More machines](more-machines.md) has the method.

## A made-up key that came back

A made-up key skips the search, so it fences none of its former shards. A review sent one again through a peer that had not heard of the spread. That peer and the former shard's owner both went by the old tree, and the key got a second task.

| option | verdict |
| --- | --- |
| Search for made-up keys too | Every task without a key would pay a round trip, and would be refused while a former shard is out of reach. |
| Put the tree's version in the key, and let older owners refuse it | Not built. A key typed with a large version would be refused for ever, and it does nothing for keys that are already out. |
| **A gateway that is sent a key of that form reads the latest view first** | Chosen. The key was made before its client had it, so that view has the spread, and the usual search does the rest. Only resends pay. |

The check for conflicts used whatever tree its peer had, and found 21 of 40 in a story. It now reads the latest view too.

The swarm had missed this for two reasons. Every task that it sent had a key, since its checker knows tasks by their keys. And no fault of its own left a working peer on an old view.

| the swarm, with the bug still in | seeds that failed |
| --- | --- |
| Tasks with no key, sent as a lane spreads and then sent again | 1 of 1,000 |
| More of them, through every peer, and more spreads | 0 of 600 |
| The same, with a fault that delays only the news of views | 3 of 600 |

Our wrong guess was that more tries would help. On a calm network a view reaches every peer before a client can turn round. With the fix, 800 seeds passed. It is too rare a find to plant as a bug, so two stories hold it.

## When a lane spreads

These details held when the manual was shortened for 0.9.0.

| Key | Meaning |
| --- | --- |
| `max_waiting` | The most tasks that may wait, 20 million by default. Each of its shards takes an equal part, so a small limit can refuse a task early. |

You seldom need to set `shards`. A lane that starts 3,000 tasks a second on each of its shards spreads by itself to 16 and then 64, if the pool has more peers than the lane has shards. It never narrows again, and may then hold up to 2.5 times its `max_waiting`. A lane that was given fewer than 4 shards does not spread.
