# Upgrades by an agreed level

## The problem

Every upgrade but the one to 0.3.0 stopped the whole pool, and none could be undone. Reading the code showed four causes. The handshake demanded equal versions. An unknown message closed its link. A folder got the new format's stamp as soon as it was opened. And the codec skipped components that it did not know, so an old worker would have run a task without its container image, and said nothing.

The pattern is that of Kafka and CockroachDB: peers state a range, and the pool agrees on one level. This entry is about the choices within it. **The options that lost were judged by reasoning, and were not built**, unless it says otherwise.

## One number or two

There were two numbers, data format 5 and wire format 6. Rows travel in messages and decrees are stored, so a change to either must wait for the same agreement. Levels go on from the data format, which keeps the folder's stamp and lets 0.6.0 refuse it. The wire format stays 6, and now names only the greeting.

## What an old peer does with a new component

| Option | Verdict |
| --- | --- |
| Skip it, as before. | It loses options and stored fields silently. |
| Carry it along, as Protocol Buffers do. | Every record needs a place for it, and each copy must pass that on. A worker would still ignore an option. |
| Have the writer leave out what the level lacks. | The codec would need the level at every call. It would also hide a missing check, by dropping the value on the sender's side. |
| Accept null, zero and false. | A boxed zero or false may differ from the default, as `suspend: false` does. |
| **Accept only null.** | It changes one line of the reader and none of the writer. A new component must be nullable. |

The strict reader could have refused old data, if some release had stored a component that was later removed. A script compared the records of the four released formats with today's by name. The only ones that are shorter now are messages or live in memory. Renamed records escaped that comparison, so those rest on `FormatTest`, whose four samples open.

A test of all three shapes of record found a gap. A record with no components, of which ten are messages, went to Jackson's own reader, and that refused even a null. So no field could ever have been added to `Ping`.

A peer took membership state that it could not decode for a damaged disk, and drew a new id. With the strict reader, that would have thrown away sound votes whenever a stamp was lost. It now waits, and says why.

## Raising the level

The level is in the charter, as workers get that whole and never see most of the view.

The first plan was an amendment of its own. But an amendment may be decided late. An operator who was told that a member held the level back could have found it raised later, and the way back closed. As a revision, a finish is valid for one number only, and the proposer spends that number on an empty revision if a member lacks the level. The gateway then drafts it again, and names that member.

A finish does not wait for peers that are stopped or dead. Up to 256 of each stay listed, and workers leave no trace, so no rule could be complete. A peer that comes back on the earlier release loses nothing, and is told to upgrade.

One case needs more than the sponsor's refusal. A level can be chosen by the voters' disks just before a power cut, when nobody has learned of it and no folder is stamped. If the operator then starts the earlier release, its peers complete the ballot themselves. They may not store the view that they make of it, as their rules may be out of date, so they stop and say why. A story covers this.

## Noticing a change of format

| Option | Verdict |
| --- | --- |
| A hash of the formats. | A reviewer cannot see what changed. |
| Stored samples alone. | They exist for disks, but show only that new code reads old data. |
| **A description, with `@Since` on new parts.** | The code can be drawn as each level sees it, and a released level must come out as it was. |

The mark then paid twice more. The gateway refuses a marked option of a task or a lane with no code for that option. And the swarm, whose peers all run one build, fails when a marked part is encoded early. That needs one line in `Codec.encode`. Decoding the simulated disks instead would have needed a table of row types, and would have missed results, which are encoded twice.

The test finds its records by who calls the decoder, as a list of them would go stale. A level counts as released once the changelog names it under a version, so a release has no step to forget.

## Trials

Both scenarios [later passed on five cores](trying-restarts-and-upgrades.md), where the failures below are traced. At first `upgrade-live` ran twice, with seven peers and their clients on two cores of a machine whose load was about 100 on 32. The black box expects four cores for a scenario. Its limits were not changed.

| Run | How far it came | What failed |
| --- | --- | --- |
| 1, 463 s | Forward, and most of the way back. | A worker that could not borrow a whole view left the upgrade out of its status, which is mended. A restarted peer was not ready in 60 s, while starved peers set themselves aside in turn. |
| 2, 748 s, after that mend | Forward, back, forward, the finish, the three refusals of old peers, and a power cut. | 60 s after the power cut all peers were ready and all shards served, but they were in three epochs, so the last checks of the new message were not reached. Two checks of slowing failed six times each. |

In run 2 the checks of durability, single results and conservation held over 13,739 results. Old gateways refused the new option 839 times and new ones 400 times, and none took it early. Every task that had it afterwards printed it. Before the finish no peer logged the new message or anything unreadable, and no stamp rose. The failures look like a lack of CPU, but no run of one release on those cores was made to confirm that.

`upgrade-by-the-manual` ran once on the same cores, and failed too. Its nine restarts and the finish succeeded, and none of 1,327 tasks ran twice. But one of 584 probes was refused, just after a restarted peer was admitted and fell silent.

The swarm passed 437 mixed pools. But only 5 of the first 34 got as far as a finish, as a roll seldom ended within its storm. So pools now often begin with most peers upgraded, and the operator tries six times. On the second build, 67 such pools passed. Of those, 20 finished, and 17 turned an old peer away.

Each check was also shown a fault, in the second build:

| Fault | Caught by |
| --- | --- |
| The new message is sent at any level. | The swarm, in 5 of 5 mixed pools. |
| The new field of decrees is set at any level. | The swarm, in 5 of 5. |
| The new message has no mark. | `formats/rewrite`, which refuses and shows the lines. |
| The proposer checks no level, in a join or a finish. | Both stories of the race. |

## What is left

- A forced recovery that loses the last views can lose a finish too. Rows of the later level would then be in a pool that admits the earlier release, which would refuse to read them. The manual says to finish again.
- The third release with levels will not speak level 5. Its peers will refuse a pool that was stopped at that level or before, and `FormatTest` will fail until a restart of the whole pool can raise the level. That needs only that release's code.
- No check sees a new meaning for old bytes.
