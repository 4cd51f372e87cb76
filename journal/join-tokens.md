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

**A worker with `--key` stays as it was.** The plan was that it makes its own credential at level 7, and stops serving the API. A credential means a new id, so the switch would end its incarnation and its short tasks. It protects nothing either, as the key stays on its disk. So it presents the pool key, retiring that key shuts it out, and the status names it. The cost is that the gateway's paths for workers cannot be deleted yet.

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

## What fails, or was not run

- `test_nothing_is_left_of_an_array_that_is_ended_while_it_is_sent` of `.ci/check-slurm` failed in both of its runs: tasks of a killed `sbatch` were left waiting. It was not tried without this change, so the cause is not known. Look at it before this lands.
- After the last change to ids and to the gate, `JoinTokenStoriesTest`, two of the seven tests of `JoinTokenTest` and the file store's tests passed. The other five, the 150 seeds, the guards of `allot-lab` and the whole of the static checks passed only before that change. The other stories, the rest of `.ci/run`, the pinned seeds and the planted bugs were never run. The autoscaler's example ran by itself, but has not passed under `.ci/check-examples`.

## What is next

1. A new tester, with only a worker's files. Nobody but the author has read the gate.
2. Tasks that outlive their peer's restart: add a story with a credential. The credential is in the data folder, so the disk id stays. A revoked worker must kill the tasks that it would keep (`Departure.expel`).
3. Presigned addresses for `GetPiece` and `PutPiece` when the store is S3. The desk has been tried only on a folder.
4. A lane's option that says whether its jobs' tokens may submit and read. Now a thief who gets a Slurm job has that job's lane while it runs.
5. Stop the API on workers with `--key`, and a release later delete `WholeViews`, `ReadView` and the gateway's branches for excerpts.
6. A token for several lanes, and bounds on host names and zones.
7. Limits on a worker's rate of messages, and on its connections to the desk. A thief can load a stable peer, and can change its refused accounts to make new views. What it says in a `Price` or in an offer's terms is believed, so it can draw its own lane's tasks to itself.
8. A black-box scenario, images on such a worker, and the unit's `PEER_IDENTITY` under `packaging/emulated/check-unit`. None has been run.
9. `Shape.PLAIN` stands for "any task" in a lane's debt, and fits no worker that is bound to a lane. A debt that a new decider takes over is not enforced on those workers.

## For the changelog

What users must do:

- After `allot upgrade finish`, a Slurm job's `ALLOT_TOKEN` works only in the job's own lane, and only while its attempt runs. A job that submits to other lanes needs a second token, as in `--export=ALL,ALLOT_TOKEN=allot_...`.
- To take the pool key off your workers, finish the upgrade, make a join token, restart them with `--join-token` and `--ca` in place of `--key` and `--file-store`, and then replace the pool key. Point clients and Prometheus at the stable peers first. Under systemd, copy the new unit and set `PEER_IDENTITY`.

New:

- A worker can join with a token that bounds its lane, labels, devices and slots (`allot token create NAME --worker`). It holds no pool key and no key to the file store. `allot token revoke-worker` shuts one out.
- A Slurm job holds a token for its own attempt, and not its sender's.

## For the known issues

Delete "Every worker-only peer holds the key that administers the pool", and the README's row on machines that you do not trust. Add:

- The files of workers that joined by token pass through the stable peers.
- A Slurm job's token can read, cancel and submit the tasks of its lane while the job runs.
- A stolen worker can load the stable peers with messages until it is revoked.
- A worker that is started with `--key` can administer the pool, and still serves the API.
