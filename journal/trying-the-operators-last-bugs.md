# The operator's last known bugs

These were known at 0.9.0, and each was tried or argued. The mended ones have their own files: [a bad build](bugs/roll-went-on-past-a-bad-build.md) (Q38), [notices](bugs/notices-waited-for-one-peer.md) (Q45), [revocation](bugs/forgotten-worker-could-not-be-revoked.md) (Q27), [what was due](bugs/usage-says-little-was-due-after-a-crash.md) (Q73), [a slow gang](bugs/slow-machine-cost-a-gang-an-attempt.md) (Q74) and [the page's filter](bugs/pages-filter-searched-a-part.md) (Q78). Trials of [a second failure](absent-peers.md) (Q7) and of [the quota](bugs/file-quota-is-rough.md) (Q30) lost.

## Gone with level 6

Q14 was about a pool at level 6, at which this release does not run. `ResumeStoriesTest.aPoolWhoseUpgradeIsUnfinishedSaysWhatItForgot` shows that level 7 pauses. A backup or a folder of that time keeps its faults, as it lacks what a mend would need.

## Tried

**SIGTERM while the JVM starts (Q41).** Our shutdown hook waits for the peer to start, so only the time before it is set is left. A launcher can hand the JVM a signal that is blocked or ignored. We tried both on a program that only sets a hook:

| SIGTERM is | Sent at once | Sent after 1.5 s |
| --- | --- | --- |
| As usual | It dies, with no hook. | The hook runs. |
| Blocked | The same, as the JVM unblocks it first. | The hook runs. |
| Ignored | It is lost. | It is lost, so no peer could be stopped. |

A shell that stays as the JVM's parent could hold the signal back, but every pid file and service manager would then have the wrong process. The bug costs only time.

## Argued, and not built

- **A snapshot that is put back (Q2).** The peer has the same bytes as after a power cut at that moment, and if all peers went back, so have the others. Any rule that waits after the one waits after the other, so each power cut would need an operator. Only a record outside the machines could tell, and [a stale one shuts out a sound peer](waiting-for-resume.md#knowing-a-copy). A copied folder with no birth time is the same case.
- **`systemctl restart` (Q41).** systemd's `RestartKillSignal` could tell the peer that a restart is meant. That gives a signal a new meaning, and rests on the tasks' unit staying up through the restart, which only the emulated machine could show. It was not run. `allot restart` keeps tasks.
- **Making room under a quota (Q46)** [was tried before](bugs/file-quota-is-rough.md), and needs a new call.
- **A folder of backups only grows (Q46).** An object can go only when no backup needs it. The folder cannot know of a backup that was moved elsewhere, and the manual has promised that nothing is deleted. So the operator must ask for it, by a new option.
- **A store that cannot compact (Q46)** needs room to make room. It loses nothing, and the status says so.
- **The start of a forced shard's lost span (Q76).** The owner that opens the shard could read it from the open period of usage. But a later owner reads a later date, which would hide a part of the loss, and one setback covers many shards. So each shard needs a new stored date, and a new request to read it. The present answer names no date, and is not false.
- **`missing` and `/v1/demand` (Q75)**, and **refused calls and job ids (Q31)**, had real tries before: [one](bugs/leads-on-jobs.md), [another](bugs/demand-counts-parked-jobs-twice.md), and [two more](bugs/job-id-could-be-probed.md). We found no new way.
- **The two alerts (Q78)** compare scrapes of different moments and peers, so a tighter rule raises false alarms. `allot ledger` is exact.

## Leads of the tester of the operator's tools

- A backup to a pipe does not free the files of 0.8.0's last backup. It cannot know that its reader has stored it, and to free them on a guess could lose the only copy. One backup to a file frees them.
- A `%1` rerun that 0.8.0 stored out of order stays so, as a stored queue cannot reorder. We did not reproduce it on this release.
- The wrong pool key and the copy of the file store were mended earlier. S3 and systemd were not tried with backups.

## Checks of the earlier mends

**The testers' scripts** ran once each at 0d140cf53, on three shared cores, and so did each control. All 36 runs held: keys-1 to keys-10, and steward-1, 3, 4, 5, 7, 8, 10 and 12. With the later mends, keeper-4, 6 and 7 held once each, with their controls, and keeper-5 without. Fault seeds 1 to 200 passed.

**Planted bugs.** The Python tests of backups had never been seen to fail, so we put their bugs back.

| Planted | In | The test that failed |
| --- | --- | --- |
| The audit mark is compared after the last page | Python | `views_that_change_while_shard_0_is_read` |
| The store opens before its objects are in | Python | `a_restore_may_be_interrupted` |
| Nothing is taken from the earlier backup | Python | `takes_what_the_pool_has_lost` |
| Dropped output is a gap | Python | `output_is_a_gap_while_its_peer_is_away` |
| Expired output is a gap | Python | `output_that_expires` |
| A backup is dated by its end | Python | `names_its_date` |
| A backup without files replaces one with them | Python | `hides_none` |
| The newest backup counts, though it has no files | Python | None at first, as a folder finds pieces by their digests anyway. `output_is_a_gap_while_its_peer_is_away` now does. |
| The same, for `--only-files` | Java | `hides_none` |
| A restore's finish does not open the store | Java | `by_a_program_for_the_last_release` |
| Output is read only from a store that takes writes | Java | `a_store_that_takes_no_writes` |
| Unfinished tasks name no earlier attempts | Java | `has_earlier_attempts` |
| The peers of an earlier pool are waited for | Java | `output_is_a_gap_while_its_peer_is_away` |

The five in Java were planted together, and each test failed with its own bug's message.

**By reading,** `RestoredPipelineTest` backs up a drawn pipeline under load, interrupts the restore at each call, and compares the endings. `DerivedTokensTest` crosses the kinds of token, and the bound proof and Q28 each have their test.
