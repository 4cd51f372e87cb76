# A job is sealed once something depends on it

**Problem.** Nine wrong results of 0.8.0 had one cause: a job could always grow, and its tasks had no identity but their content. A follower missed tasks that came after its verdict, a sender went on after a cancel, and one keyless task filled another's gap. Each earlier mend failed because it had to keep every such history legal.

**The change** has three rules, from level 7. A job that a task has named, or that was rerun, takes only what was declared, and a cancelled one takes nothing. A job has one lane. A gap is filled only by its key.

## When to seal

| Option | Verdict |
| --- | --- |
| As soon as the job is whole | It ends shell loops and extended arrays, which harm nobody. Not built. |
| By the follower's `Follow` letter alone | A wait that is met at once sends no letter, and a script could not tell whether its next task would be taken. The letter seals too, for restores. |
| Read the record, accept the follower, then seal | The job can grow between the read and the seal, behind a wait that was judged met. Not built. |
| **Seal, and judge by the record that the seal returns** | Chosen. Only a job's first follower pays the further commit. |

The price of sealing first is that a follower which is then refused, as for a cycle, has still sealed its jobs. A misspelt name seals nothing, as that is known beforehand.

A sealed job that is not whole takes any task, and not only the declared ones. Refusing by key would need a verdict for each task in the opening's answer. It gains nothing, since no follower starts before the job is whole.

## What was not obvious

- **A script that is run twice must still work.** A refused opening used to fail all tasks of a request that names a part, resends too. A closed job's refusal is therefore marked, and the request goes on to the shards with no gap and no settlement.
- **A cancel must not close the parts.** The plan said that it should. But the job would then be whole, a rerun of its cancelled tasks would mend it, and it would succeed without those that were never sent. So a half-sent job stays failed for good.
- **Nor may the sender close its part afterwards.** In fault seed 1187 a cancel found six tasks done, three more were refused, and their sender then closed its part. The job read as succeeded with 6 of 9. The first 60 seeds had not shown it. The price is that a job whose tasks had all come, and whose part was about to close, stays failed too. Seeds 1677, 1863 and 1906 did that, and the checker, which expected such a job to recover, now has the new rule. A second model found that too lax for a cancel that was lost or late, so the excuse now also needs that the job never read as succeeded.
- **A cancel sweeps the shards before it spreads its control,** so a task on its way could slip between. The control now says `closed`, and a shard that gets it cancels what it finds and refuses the rest. The old `cancelledIn` would not do, as jobs that 0.8.0 cancelled and resumed bear it.
- **Reruns are exempt.** One comes in steps, and if it were closed half way its job could never be mended.
- **Reruns in several lanes are still siblings.** The command line announces them by a request of parts alone, which the first rule of one lane refused.
- **The late follower after a restore needed one line.** A job that grew after its end used to excuse its followers from waiting again. Now it can only have grown before its first follower, so `neverExtended` stays set.
- **An `Executor` keeps its part open** until `shutdown`, `seal()` or exit. Moving on to a new job after a seal would have kept more programs running, but a second follower of `pool.job` would then skip the first calls in silence. So it raises. `wait_for_job` only closes the part, and a later call opens another.

## Checks

`JobModelTest` plays its 100 seeds at both levels, and at level 7 predicts which submissions must be refused. The swarm's senders give up at a final refusal, which is an error unless somebody cancelled that job. Five expected failures became ordinary tests.

About 80 stories play a history that is now refused. They run unchanged at level 6, under `@AtLevel6`, as a pool still allows those until its upgrade is finished. Some only happen to use two lanes, and would be better rewritten.

## What can go with level 6

Matching by content but for conflicts, `successUndone`, `SharedImages`, and the stories above. Siblings and the rounds in `Gates` must stay while stored jobs or reruns have them. `SendingOrder` and `_order.py` still spare a list whose follower comes first from a refusal. So this change deleted little, where 2,000 lines were hoped for.

`JobRecord` gave its parts to `DeclaredParts` and its lanes to `Siblings`. Its state is still computed and not stored.

## The protocol of jobs in detail

These details held when the manual was shortened for 0.9.0.

At level 6 nothing is sealed, a request may name siblings, and a made-up key's gap is filled by content. The rounds and siblings above serve that level, its jobs, and reruns over several lanes.
