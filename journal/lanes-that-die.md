# Lanes that die, and names that pass on

## The problem

A lane was its name for ever. Removing it only closed it, and listing the name again opened the same lane. An outside test showed what follows: the old team's token read the new team's output.
A review found the other half. Closed lanes stayed in every view, snapshot and round, and after 60,000 names no lane could be added.
Each peer also worked out a decree's lanes and mint again from its inputs, in floating point, so any change to that code would have split a pool in the middle of an upgrade.

None of the choices below turned on a measurement; the options were compared by reading what each would touch.

## Keeping a name's holders apart

1. **Bind tokens to a lane's id.** Feeds, jobs, usage, status, the audit and metrics all select by path. Each would need the token's id, and each later feature could forget it. Two lanes of one path would also share a metric's labels.
2. **Rename the old lane when it is removed.** That breaks a resend to it, and `results --lane` while it drains.
3. **Rename it when the name is taken again**, to `etl~12`, which no file can list. Chosen: everything that selects by path is then right as it stands.

One place is not: a task records the path that it was sent to. I first meant to rewrite that field on reading, but the swarm holds a result to be the same every time it is read, as clients may.
So a token's right to a task is checked by asking the shard for the lane's id, and only for names that have passed on.

The price is that a slip can no longer be undone by applying the old file: keys and tokens are gone. That is why a lane with tasks or tokens is removed only by force.

## A paused lane that is removed

0.3.0 resumed it, as nobody else could. Leaving it paused would keep its tasks, and the lane, for ever; the swarm's check that every task gets a result failed on that at once.
Its waiting tasks are cancelled, which records each with its request, so they can be sent again. The refusal says so beforehand.

## Ids

1. **Never use one twice.** Stale messages are harmless. But the scheduler's arrays are indexed by id and would grow with the pool's age, and an account packs the id into 18 bits.
2. **Use them again**, with a serial beside them for what must never repeat: a lane's Unix identity, and its usage samples. Chosen.

An id is freed only when each of the lane's shards has said that it holds no queue, result or key of it. A closed lane never opens, so that stays true.
The shard first folds the lane's counters into its root's, which keeps every balance, and writes a snapshot, since counters otherwise merge by maximum and would come back.
A submission that names an id must also match the lane's path and shard.

The first story in which lanes came and went failed: under a retention of 20 s none died. A job's counts are shelved after 30 s, by when the sweep that deletes them had passed, and a quiet shard starts no other.
Counts whose results have expired are no longer shelved. On a real pool with a retention of 15 s, a removed lane was gone within 100 s, across four restarts of a majority, and the audit balanced.

## An old disk

`allot recover` from a disk older than the retention brings back rows of a dead lane, under an id that may be another team's. That team would read its results and run its tasks.
A shard now stores each holder's serial, and compares it with the view's. Three ways to deal with a mismatch were compared by reading:

1. Hide the rows wherever they are read. Keys, feeds, counts and the scheduler would each need the test, for good.
2. Rewrite the result blocks without the lane. It is a second kind of deletion, and races with expiry.
3. **Serve nobody, cancel the lane's tasks, and expire all results up to its last.** Chosen. The lane died only because that result had expired, so nothing older was still promised, and cancel, expiry and retirement exist already.

This showed that retiring a lane dropped its holder only if it had ever had allowance. A holder left over would have passed for a dead lane's, so it is now always dropped.

## An old view

A *view* can also be forced back, to before a lane was made, while a shard keeps that lane's rows. The next new lane got the same id and serial, and so the lost lane's rows and Unix identity.

1. **Ask the survivors for the highest serial.** A peer that returns later, or a file on a shared disk, may know a higher one.
2. **Leap.** Chosen, as for epochs. The leap is only 5,000 to 10,000, because a serial is part of a user number and a container has 30,000 of those. It fails if the lost views made more lanes than that.

With distinct serials the shard sees a dead lane. But the third way above was then wrong: this lane's results are the newest, so expiring up to them would take every other lane's too. The second way replaced it for both cases. The race with expiry went away by letting nothing expire while the shard serves nobody.

## Decrees

A decree now carries the lanes that changed and the mint's totals. Stored decrees of 0.3.0 still hold inputs, and a peer may have to replay or even finish one.
`StoredInputs` does that, and a test pins it to the output of 0.3.0's own code.

## A lane that gains or loses children

These details held when the manual was shortened for 0.9.0.

Giving children to a lane does not remove it. It keeps its tokens, tasks, keys and charges. Its earlier tasks follow the group's settings, and share like one more child with the children's mean weight. If you take the children away again, it is the same lane as before. It keeps their charges, and its settings hold for the tasks that they still have.

A removed lane stays in the view while any shard holds a task, result or key of it. Then each of its shards folds its accounts away: what it spent goes to one account for all such lanes,

`(removed)` in the audit, and the rest to the root. No balance is lost. Once all have done so, a view drops the lane, and a new lane may get its id. A pool holds at most 60,000 lanes at a time, removed ones included.
