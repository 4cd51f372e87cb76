# A pool that goes back in time waits for its operator

**The problem.** A restore, a refill, a refound or a forced recovery forgets cancels and revocations, and the pool then started work at once. A cancelled job ran, a revoked token worked, and nothing said so. Old copies of folders could also be put back with no command at all. Three expected failures showed this, and no mend could pass the one for tokens, as a backup cannot know what came after it.

**The change.** Only the operator knows what was lost, so the pool asks. The decree that goes back records a `Setback`, and nothing starts until `allot resume --yes`. Except where a number is given, the options below were weighed by reading and not built.

## Where the pause lives

| Option | Verdict |
| --- | --- |
| A flag in each shard that went back | A forced view loses tokens and no shard, and a follower on a sound shard could start on a forgotten cancel. |
| Cordon every member, as a pool that halts does | The decree grows with the workers, and the list of peers would call them all cordoned. |
| Pause the root lane | `allot lanes apply` would end it by accident. |
| Only refuse grants in the shard | The scheduler would still count the lanes as waiting, and the demand would rent machines for them. |
| **A list in the configuration, which pauses every lane in the scheduler, and which shards check too** | Built. |

One forced shard thus stops new starts in the whole pool. That is the price, and the operator is already at the keyboard.

A resume names the era that its caller saw. Otherwise a resume that was delayed, or typed beside a colleague's `recover`, would confirm a loss that nobody had seen. My first version made a revision even when there was nothing to resume. `BackupStoriesTest` caught that, as a repeated restore must change nothing.

A level-6 peer would ignore the pause, so a pool that is being rolled keeps the old behaviour. A restored pool has no old peers, so it now begins at its release's highest level, and a backup of any release restores paused.

## Tokens

They fail with 503 and not 401 or 403. Clients take those for final, so every `job wait` and `Executor` in a live pool would die because one shard was forced. Suspended tokens keep the calls that a cut-off peer also serves: status, peers, targets, metrics and rights. Without those, Prometheus could not scrape the very metric that says the pool waits.

## The lost span

A backup's state now bears its date. A view bears none, so a refound or a forced view gives the last date among its members and audit records, which is early but never late. A forced shard and a backup of 0.8.0 give no start. A date in every journal record would mend the first, at some bytes for each commit.

## Ids and fences

Restarts keep their jumps of ids, because a disk's snapshot cannot be seen. `--first-job-id` sets each shard's counter once in that era, after the era's own leaps. I first meant to remember the counter from before the leap and never go below it. But that counter has jumped by up to 2^24 at each restart, so it says little of the ids that were given, and the option would often have done nothing. A shard instead keeps its numbers if it has a job at or above the operator's, and the command refuses such a number.

`--min-fence` is a floor on the leap. It is kept in the configuration, and a restore now also carries over its backup's own leap, which it used to drop.

## Knowing a copy

| Option | Verdict |
| --- | --- |
| A counter outside the folder | A stale one shuts out a sound peer. |
| The inode's number | It is reused at once after a delete, and is not stable on every file system. |
| A new file at each start, with its birth time noted in the state | A crash between the two writes raises a false alarm, unless the note holds both the old and the new. |
| **A new file at each start, renamed to its own birth time** | Built. There is one write, and every file that a crash can leave is true. |

`BirthMarkTest` puts a folder back in five ways, by `cp`, `mv` and `tar`, and all show on ext4. A rename, `touch`, `chmod`, `chown`, a hard link, a crash's leftovers and a folder with no mark do not.

Every doubt counts for the original. Java gives the time of the last change where Linux has no birth time, so the mark's is first set to 1970, which shows that. Only file systems that are known to store birth times count, as one that makes them up at each mount would stop a pool at every reboot. A worker's folder, and one that was never in a pool, are not checked. A full disk gets no mark. If an alarm is false all the same, `allot folder moved` ends it, and the message says so.

**Cost.** A single old folder that is copied back used to catch up by itself, and now needs that command. It cannot know that it is the only one. The black box and the benchmark stand copies in for snapshots of disks, so they remove the mark.

## Checks

`PauseCheck` fails any grant in a term that began after the pool went back and before the operator's word. It reads the restores and forced views, and not the pause itself. It watches the fault swarm and every story, and `START_AFTER_A_REFOUND` is its planted bug.
