# Demand, and a cloud's notice

Rented machines are useful only if something can tell when to rent and return them.

## What an autoscaler is told

The count of waiting tasks is the wrong signal. A capped lane, a paused one or the second stage of a pipeline may have a million waiting, and no machine would start one of them.

`GET /v1/demand` asks every shard, and applies the limits where the answers meet. I considered two cheaper sources, and built neither:

- **The deciders' gossip** has demand by shape, and would need no call. But it is shaped for working out dues, and an autoscaler should not change whenever those rules do.
- **Each shard's count of startable tasks** was my first version. A job with `max_running` starts tasks by permits, and asks for none while no peer fits it. So the case that matters most, a limited array of GPU tasks on a pool with no GPU yet, would have read as no demand. I saw that by reading, and `DemandStoriesTest` has it.

Shards therefore report what is ready but for limits, with what each lane and limited job holds. The reader treats a job's limit as one more cap.

Two things are inexact. Of jobs that are parked on disk, a shard reports what it last counted as startable, so their `max_running` is not applied. And `--no-suspend` tasks beyond their lane's sure share count in full, though that share grows only in proportion to the pool.

The metric needs the same sums, and `/metrics` otherwise sends no message. So only the owner of shard 0 exports it. It leaves the metric out if a shard does not answer in 2 s, as a partial sum would shrink a fleet in an outage.

## `drain --within`

It is a drain now, and the stop of SIGTERM timed to end a second before the limit. Stopping at once with a long grace would have been one line. But a stopping peer may leave before its shards are copied, and the pool halts for one that it cannot spare, which is wrong for a limit of an hour.

A second, earlier stop used to be ignored. It now counts, or a cloud's notice could not cut short a stop that was under way.

With a limit of 3 s, two busy real workers were gone after 1.0 and 0.8 s, and their tasks ran again. A task's grace period was longer than the limit, so each got SIGTERM at once. That one run of `workers-get-notice` failed three other checks, on slowing, charges and the status's count of slots, at a machine load of about 80.
