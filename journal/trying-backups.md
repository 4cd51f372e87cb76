# Trying backups, the audit log and shared reads

A tester who wrote none of it, a model, ran real peers on three cores of a machine whose load was 65 to 90. Each trial ran once, so the times are rough.

## What it found

| Finding | Mend |
| --- | --- |
| A job in two lanes that was extended during a backup succeeded with the extension in one. This was known. | Sibling records compare sums of their joint requests. |
| A refill that lost one lane of a job, or its extension there, left the job `succeeded`. Only restored homes looked at siblings. | Every home compares its jobs with their siblings on refilled shards. |
| Beside 150 clients that asked for a list of 1,000 tasks and gave up after 1 s, a patient client waited 3.2, 9.3 and then 27.3 s. Those who had hung up still took 20 ms each, and their retries made the next crowd larger. | They take no turn. The same client waited 0.3 to 3.3 s in 11 calls. |
| Ctrl-C or SIGTERM left the partial backup, with its secrets. | It is deleted at exit. |
| A good backup in a pipe was called "cut short or damaged". | The error says to save it first. |
| Under 17,000 tasks a second in one lane, a snapshot that was held at its second page was dropped after 64 s. | None. It is a known issue. |

## Comparing siblings

Only the last of these was built.

- A count of joint requests can agree by chance, when each side lacks a different one.
- A settlement could tell each home how far its siblings had come. That never doubts a whole job, but a request whose peer dies is never settled, and its tasks could then be missed.
- A sum of the requests' hashes is added when a request opens, which is before it stores any task. A request that could not open every sibling is taken out again. The price is that a whole job can read as `unknown` after a restore, in the cases that the known issues list.

## What held

| Trial | Outcome |
| --- | --- |
| A backup under 14,000 tasks a second | It took 65 s for 104 MB, and began no shard twice. Into a pipe of 250 kB/s, its first snapshot still lived when the trial ended after 90 s. |
| Peers killed during a backup under a flood | All 10,550 earlier tasks were restored. |
| The same, with 10 MB/s of random inputs | Two shards were begun again. The pool grew nearly as fast as it was saved, and the backup took about 150 s for over 1 GB. That file was not restored. |
| `allot restore` killed four times, once after the founding, and a peer once | The next run ended it, and all 437 tasks were as before. |
| 11 cut, padded or flipped files | Nine were refused. Two passed the checksums: one with bytes after its end, and one with a flip in the archive's directory. |
| A restored pool beside its original | No task id was shared, a later token was refused, and no worker of the original joined the copy. The copy read the original's files, and logged that it expires none. The original still expires files by its own tasks alone, which the manual now says. |
| Held jobs, `--after`, `--after-each`, `--after-failure`, a limited job, inputs, a sealed secret | All worked after the restore. The at-most-once task did not succeed, as documented. |
| A refill while commands ran on nine peers, with the command killed once | No saved task was missing, none ended twice, and no at-most-once task started twice. Followers kept their order. The later job was `unknown`, and its follower never ran. |
| The audit log with six tokens, and odd filters | Each saw only its own subtree. The lane `a` saw nothing of `ab`. |
| 120 clients repeating one `GET` with two tokens, beside writes and a revocation | None of 7,126 answers was stale, another token's, or asked for after the revocation. The longest wait was 1.4 s. |

## Changed tests

- `metrics_agree_with_ledger` had come to excuse the row `(removed)` in every scenario. It now does so only after a refill.
- `HttpApiTest` and `HttpLimitsTest` are as strict as before. Equal URLs now share a call, so only different ones can fill 64 turns.
- `shard-lost` no longer demands that a keyless job is accepted, which follows the manual: a job is refused while its record's shard is away. It is as strict for that promise.

`shard-refilled` passed. `shard-lost` passed its changed expectations, but failed four checks. Its ten peers shared three cores with other work, and their round trips took up to 3 s before any fault.

- 43 sightings of suspended tasks before the fault, and health just after the 60 s allowed, fit that lack of CPU.
- One command took 14 s to launch, was suspended 7 s after its shard was lost, and stood until the shard was back. It had probably used up its allowance.
- One task of 35,459 was slowed for no lane. Its own lane overfilled the peer when what seems to be the last task of another lane ended. That is not mended.
