# The audit log

## The problem

On 0.6.0, creating a token, changing a weight and cancelling a colleague's task left no trace of who did it. The record had to be in the same write as the change, and changes are written in two places: a decree, or a shard's batch.

## Where a charter's records go

These were reasoned about, and only the last was built.

| Option | Why not |
| --- | --- |
| The gateway writes to a shard after the decree | A crash between the two loses the record, and a forced recovery happens when no shard serves. |
| A ring in the charter alone | Every peer holds the charter and every voter rewrites it, so the ring would have to be short. Anyone who can make a thousand changes would erase the rest. |
| The charter as an outbox, which shard 0 empties | Chosen. |

Emptying it costs a view, so it waits for 32 records. Readers merge the outbox with the rows, so a record can be read as soon as its change is agreed.

The records come from comparing the charter before and after, in the one place that all callers' revisions pass. `allot upgrade finish` arrived during the work, and needed one comparison. Stops are not revisions, so their amendments carry the stamp, and the proposer adds a record only if one takes effect.

## Cancels

A job's cancel is a separate write on each of its shards, and any of them may be the only one to get it. So each shard that has some of the job writes the record, under a key that the gateway chose. The same key makes repeats harmless, and orders the log without a counter.

One ring for a shard would let a program that cancels 100,000 futures erase other teams' history. So each lane has two bounded streams on a shard, for tasks and for jobs.

## What failed

The first trim deleted nothing if two fell in one batch, because a scan still finds rows that the open batch deletes. The story of 10,500 cancels showed it.

## Checked, and not

`AuditLogStoriesTest` cuts the power in the middle of 200 cancels, and requires the records to name exactly the cancelled tasks. On five real peers, `audit-log` passed once through a kill and a power cut, with 25 entries. The cost of a record to a cancel, which is two reads and two rows, was not timed.

Signals, requeues, drains and backups write nothing, so they have no record. A record for a backup would be useful, as it reveals secrets.

## The actions

These details held when the manual was shortened for 0.9.0.

| Actions | Subject | Kept |
| --- | --- | --- |
| `lane.add`, `lane.change`, `lane.remove`, `retention.change`, `token.create`, `token.revoke`, `token.replace`, `worker.revoke`, `peer.cordon`, `peer.uncordon`, `peer.restart`, `peer.stop`, `peer.drain`, `stop.cancel`, `disk.forget`, `pool.upgrade`, `pool.backup`, `pool.recover`, `pool.pause`, `pool.resume`, `shard.recover`, `restore.begin`, `restore.finish`, `restore.abandon` | The token, host, disk or shard | The last 100,000 |
| `job.cancel`, `job.hold`, `job.release`, `job.priority`, `job.limit`, `job.close`, `job.rerun` | The job | The last 10,000 on each of a lane's shards, until a year passes without one |
| `task.cancel`, `task.signal`, `task.requeue`, `task.exec` | The task | The same, counted apart |

An entry is stored in the same write as its change, so neither exists without the other. It names the caller's token, `(admin)`, or `(operator)` for the pool key. Backups, drains, signals and requeues store nothing. From level 6 their entries follow a moment later, and are lost if the peer ends first, or cannot reach the shard for a minute. Reads and refused calls have no entry. One change lists at most 255 lanes and tokens, and counts the rest.

## Snapshots and restores in detail

These details held when the manual was shortened for 0.9.0.

A change of the configuration carries its records in its decree. Shard 0 copies them to its rows, and takes them out of the configuration 32 at a time. While it is away, the configuration keeps the last 1,000.
