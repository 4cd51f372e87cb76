# Judging the pool from outside

## Problem

The simulator runs the shipped protocol, but with a model of disks and sockets and with checks that know its insides. A promise
that was misread when the code was written would be misread there too. So `blackbox/` was written from the promises, the API
and the manual alone.

## Who ran what

"A task starts again only if its peer crashed or was removed" needs to know which peer ran each attempt.

| option | verdict |
| --- | --- |
| The peers' own `--record-runs` | Only reasoned about. It is the accused's own testimony. |
| Any crash or removal in the task's life excuses a second start | Kept for synthetic tasks, which leave no trace. Under many faults it excuses nearly everything. |
| A host name for each peer, which its commands write to a file | Chosen. It costs one UTS namespace a peer, and ties each start to the very peer that must have been lost. |

## What it found

On a shared 32-core machine with a load average of 40 to 200, which matters for the times.

| finding | figures |
| --- | --- |
| With no fault, equally busy peers kept giving up their shards to each other. | 3 to 8 epochs a second; in the same build, a failover of 9.9 s and a lane 16.7% under its share. Later builds: 0.3 to 0.4 s, and 1.0%. |
| A peer on the small side of a split held submissions rather than refusing them. | No reply in 4 s, still 12 s into the split. Later builds refuse. |
| A lane took more than its `max_waiting`. | 52 of 50. |
| An at-most-once command that a full disk kept from starting was recorded as failed. | Exit code 126, with no side effect. |
| Failover after a silent death takes about the whole 3 s allowed. | 3.03 s and 3.25 s, of which 2.2 s and 2.7 s passed before suspicion. |

## Where the checker was wrong

- **A pass that tested nothing.** The victim of a failover was drawn in advance, and a paused owner seemed to be replaced in 0.23 s,
  well under the 2 s that suspicion takes. That peer had given its shards away. The victim is now the busiest owner at the moment
  of the fault, and the figure became 3.03 s.
- **Faults too short to matter.** One-way cuts of 5 s removed nobody, as removal takes 15 s. They now last until the peer is removed.
- **An attempt is not a start.** A peer with a full disk hands a command back unstarted, which uses up an attempt number. Judging
  commands by side effects alone, whenever a disk was full, was too loose: it excused any extra attempt at any peer, and three planted
  violations passed. It also missed the at-most-once check, which failed on commands that had started once. An attempt is now left out
  only if it went to the full peer and left no side effect.
