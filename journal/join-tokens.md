# A worker is a client with one narrow door

## The problem

Every worker held the pool key. With one worker's key file, a model tester backed up the whole pool and made a token for a person's account. A worker also got the whole configuration with its token hashes, opened any sealed secret, held the key to the whole bucket, and was believed whatever it said. `sbatch` put its caller's own token into each job.

`docs/internals/workers.md` describes what was built. This entry has the reasons, the measurements, and what is left.

## Decisions

**One authority for each join token, kept in the view.** The first idea was one authority that is derived from the pool key. But its certificates must outlast a new pool key, so the holder of a retired key could go on making workers. A second idea was to put the authority's private key into the token, which needs no exchange at all, but then a token cannot expire. A random key for each token, sealed as secrets are, outlasts a key change by the existing wrapping of keys. Revoking the token ends its certificates with no list.

**The certificate names the pool's keys.** So a worker learns a new key by renewing. It can renew with a peer that it does not trust yet, as it sends no secret and checks the answer against its authority and a key that it has just made. A worker that was switched off through the whole change needs nothing else.

**An expired certificate can always be renewed.** Any bound would let one wrong date strand a fleet. So expiry only changes the key every eight hours. It is revocation that stops a thief.

**Negative ids.** A link leads to the id that its greeting names, so a thief that named a stable peer would be sent its shards. A check against the view fails at a peer whose view is behind. No other peer draws a negative id, so the sign settles it with no state, and it also tells the shards and the outlet whom not to trust. A reading of the finished code found that a thief could still join under the id of a worker that was removed long ago, and then read the inputs of its parked task. So the 23 bits that tell a peer's place now follow from the credential.

**The credential is the disk.** With a free choice of disk and node id, a thief could apply as the successor of any member, and evict it. Checking each against the view misses peers that are away. Both are now the credential's disk id, which the pool draws, so adoption needed no change. The cost is that a machine with a new image is a new peer: its cordon is gone, and its parked tasks wait out `lost_after`.

**The lane is part of a task's shape.** Every placement goes through `Shape.fits`, so one component there binds all of them. It is null in a pool with no such token, so shapes merge as before. Two lanes at 3:1 on eight simulated workers got 24.1 and 7.8 slots, the same to the last digit with a bound token and with an unbound one.

**Files pass through the stable peers.** The plan was presigned S3 addresses. The desk was built first, as it needs the same checks, and serves a shared folder too, which the worker then need not mount. All bytes cross a stable peer, so this will not feed a large fleet that moves much data. It has not been timed.

**The server swaps a job's token.** Doing that in `sbatch` would leave old clients unprotected, and a new one would have to know the pool's level. The sender's hash is part of the sealed token, as otherwise the holder of a retired pool key could make one for any running task.

**A worker with `--key` signs its own certificate, and keeps its id.** There were three ways.

1. Leave it on the pool key. That was built first, as the key stays on its disk anyway. But then every test and benchmark with workers passes the gate by, and the gate had a fault that only such runs would show (see below). The gateway's paths for workers could never be deleted.
2. Give it a token's kind of credential. That means a new id, so `upgrade finish` would end its short tasks. It would also lose `--node-id`, and all its files would cross the stable peers.
3. Keep its id, and change only what its links prove. At its first view of level 7 it signs a certificate with the pool key, and moves its links as a change of key does, which loses no message. This was chosen. It costs a second handshake for each link of a worker that joins, as a new worker cannot know that no peer of 0.8.0 is left. It keeps its own key to the file store, and only the listing of `--input-from` goes to the desk.

**A worker answers the API with 503.** With 404, a client whose list still has a worker would fail at random. It keeps `/v1/keys`, without which `allot keys` could not tell that a new key has reached it. `/readyz` gives the reasons that its status gave. It refuses `upgrade finish`, as the simulator showed that call cutting off its own answer.

**A job's token is confined by where it runs, unless its lane says.** A default of "may submit" gives a thief the lane. A default of "may not" breaks every pool of 0.8.0 whose jobs call `sbatch`. A machine with the pool key gains nothing from a confined token, so the default is "may not" only on workers that joined by token. The cost is that in a mixed lane a job's `sbatch` fails on some machines, with the name of the option.

**The gate drops, and closes no link.** A sound worker's message is often early or late for a view. Only a false id or a revocation closes a link.

## What was measured

All on four cores of a machine whose load was between 60 and 220, so small differences mean nothing.

| | With `--key` | By token |
| --- | --- | --- |
| The stable peers' CPU while six workers join, three times in turn | 720, 630, 530 ms | 1,370, 810, 1,410 ms |
| Submit and await a sleep of 0 ms, median of 200, the same three times | 14.9, 15.2, 10.9 ms | 14.6, 14.7, 13.9 ms |
| A start in the simulator | 1 to 2 ms | 1 to 2 ms |

A client with eight threads got 1,000 certificates from three stable peers in 22.9 s, and again in 22.4 s. The peers used 22 s of CPU and then 15 s, of which about 5 s is what they use when idle. So 1,000 joins a minute cost the pool about a quarter of a core more than before. A join has one more handshake, so it is not as cheap as it was. No 1,000 whole workers were joined.

The forging test sends about 200 kinds of message, petition, amendment and call, 400 times or more each, directly and relayed. Five faults were planted in the gate. It caught three: taking `NeverSent`, another's `Plea`, and any `Call`. It missed a whole view, because it searched messages' text and not their bytes, and sent too few. It missed a relay under another's name, which needs four fields to be right at once, so that has a story of its own. Both are caught now.

The swarm's first runs failed because a worker's configuration is no longer the whole one. The check now expects the censored one. A second check failed because a worker was told no cordon, so it is now told its own. Then seeds 1 to 150 passed, of which about 14 have such workers.

## What works

On real peers: joining, bounds, secrets, files sent, collected and taken from another job, long output, `allot exec`, `srun`, `sbatch` in a job, a drain, a restart, both revocations, a new pool key, and an outage after which the date is 40 days later. The last two killed no task. Adoption after a cut is tried in the simulator only.

## What was wrong

- **The gate dropped sound reports.** It held an offer to the worker's slots, but a worker of brief tasks offers slots before they are free. The outcomes in such a report went with it, and came again later, so no check failed. Printing every drop in 50 seeds that all had such workers showed four. An offer is now cut and not refused, and the swarm fails at any refusal of a sound member.
- **The failing test of `sbatch` was not this work's.** `test_nothing_is_left_of_an_array_that_is_ended_while_it_is_sent` was blamed on jobs' tokens. Without them, on the same busy cores, it left as much: 63,200 tasks against 59,200. A killed `sbatch` went on sending all 200,000 elements, and a cancel of so many answers before it is through. It now stops at the next request.
- **A hanging S3 service kept the slots of a token's workers.** With SeaweedFS stopped by SIGSTOP, workers with the store's key had suspended their tasks within 9 s, and those with a token held theirs for the whole minute. They knew of an outage only from a call that failed. They now count silence as the others do, and their probe waits behind no transfer. `files-in-s3` and `files-in-a-folder` have two workers of each kind.
- **`Shape.PLAIN` stood for any task** in a lane's debt and sure share, and fits no worker that is bound to a lane. `Shape.ANY` does.
- **One seed stranded new workers** whose `--join` addresses had all passed to workers with tokens, which refer nobody. That is as documented, so the swarm's operator now gives them a new `--join`.

## What a tester found

A model that had not written this set up pools by the manual, on real peers, and read the gate, the outlet and the desks. It found no way past the gate, and three faults around it.

- **A worker that was gone could not be revoked.** The view forgot a worker as it removed it. So 20 s after a `kill -9`, `revoke-worker` said that no peer had that name, while `allot why` still named it. The worker then came back and took its task again. A stolen machine is usually switched off first. The view now keeps the latest 256 that died and 256 that left, and lists none of them. Revoking by a disk id would have no such limit, but nothing shows that id once the worker is gone.
- **A change of identity under `allot restart` killed the kept tasks.** That was the very step for taking the key off workers, and the one for a new token. The new peer could adopt nothing, so it killed what it had recovered, and the shard waited five minutes for the old one. Under `--all`, a worker that "is no longer a member" is no failure. Letting another credential adopt would undo the rule that a worker succeeds only itself. Refusing every change would leave a worker down after a crash, wherever its token file is renewed daily. So a worker with kept runs stays with its last token, and refuses a change to or from `--key`, which is always deliberate and so halts a roll (`tasks-outlive-new-tokens`).
- **A worker whose token had been deleted did not start**, though the manual allows that. The rule that a hidden path must exist refused it. The tests had passed, as their tokens lay in folders that only root can enter.

The swarm found a sound worker's call at the gate. One that had leave to stop while a pool of three halted asked for the status, to wait for an idle moment as a stable peer does. At SIGTERM it already skipped that wait, and now it always does.

These held: each bound, a token worker's tasks through `kill -9` and `allot restart` with their secrets, files, output and a job's token, both revocations of a worker with kept tasks, a new pool key while a worker was off, a worker's clock 400 days behind, and an outage after which the date was 40 days later. A pool of 0.8.0 with two workers rolled to this code and finished its upgrade under 535 commands, and none ran twice.

After that outage a worker's next renewal came so late that it was suspected for a moment, as its pauses grow to 22 s. A job's own token can list all peers, and not only the stable ones.

## What is next

1. Presigned addresses for `GetPiece` and `PutPiece` when the store is S3, so that a token's workers do not move all their bytes through the stable peers.
2. Once level 6 is gone, delete `WholeViews`, `ReadView`, the gateway's branches for excerpts, and `closeAtLevel7`.
3. A token for several lanes, bounds on host names and zones, and a `lost_after` of its own.
4. Limits on a worker's rate of messages, and on its connections to the desk. A thief can load a stable peer, and can change its refused accounts to make new views. What it says in a `Price` or in an offer is believed, so it can draw its own lane's tasks to itself, and hold more than its slots.
5. Images on such a worker, and the unit's `PEER_IDENTITY` under `packaging/emulated/check-unit`, have not been run.

## Edge cases for operators

These details held when the manual was shortened for 0.9.0.

To make a worker stable, restart it with `--key` and without `--worker-only`. To make a stable peer a worker, drain it and empty its folder first.

Under systemd, set `PEER_IDENTITY` in `peer.env`. The worker exchanges the token for a certificate of its own, which it keeps in its data folder and renews by itself. So the token may expire or be deleted once the worker has joined. An outage, a wrong clock or a new pool key strands no worker that has joined. With an empty folder it is a new peer, whose cordon is gone.

A worker that claims more exits with status 2, and names the cause. A host name and a zone are not bounded, so do not rely on `--host` to keep a task from a worker. In a lane with `jobs_may_submit: true`, a Slurm job's token gives a thief that whole lane while the job runs.

**A worker that is started with `--key` can administer the whole pool.** It signs its own certificate, which ends when that key is retired. `allot status` names those that do not share a stable peer's machine.
