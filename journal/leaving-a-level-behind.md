# Leaving a level behind

**Problem.** A release speaks two levels. With level 7 open, level 5 leaves the wire, and about 50 comparisons of levels become constant. But data of every release must still open, and the folders of 0.3.0 to 0.7.0 hold a view at level 5. So does a pool of 0.8.0 whose upgrade was never finished. No peer of the new release could be admitted to such a view.

| Option | Outcome |
| --- | --- |
| Speak three levels | It keeps every comparison, and the paths of level 5, for good. Not tried. |
| Read a stored level 5 as 6, as formats 1 to 4 are read as 5 | One line, and wrong by reading. A view is its file plus the decrees after it, and one rule of applying a decree (`mayYetStop`) goes by the level. Two voters whose files were written at different epochs would replay the same decrees to different views. Beside running peers of 0.8.0 at level 5, one view would also have two levels. |
| **Raise the level in the decree that restarts the pool** | Chosen. Stored views and decrees keep their level, and all peers agree on the step as on any other. |

`ViewDraft.levelAfter` is the whole change: a draft admits those who speak that level, and adds the revision that raises it. Only a peer that restarts a stopped pool can draft on a view of level 5, as a running pool at that level admits no peer of this release. It refers such a peer with the advice to finish the upgrade first.

**Checked.** `FormatTest` opens the disks of formats 1 to 5, each with a ballot that a power cut left half done, and finds level 6. On real peers, once each, `upgrade-stopped` passed from 0.7.0 (6ec30c84), and `upgrade` and `rolling-restart` from 0.8.0.

**It also ended a known issue.** A task that joined a job of 0.6.0 lost its `ALLOT_JOB_ID` when its shard moved at level 5, and no pool runs at that level now.

**No fields were added ahead of their use.** The plan was to open the level with every field that the coming features could foresee. But an unreleased level can grow in any commit, and its description is regenerated and never merged. Fields that nothing reads would only have been guesses that the format must keep.

## Level 6

Opening level 8 took level 6 off the wire in the same way, and about 60 comparisons went. Those in the drafting of a decree stay (`ViewDraft.lastDeathOf`, `Absences`), as the decree that restarts a pool is drafted on its old view.

**The sample of format 7 had not been pinned.** `FormatTest` makes the newest sample afresh, so nothing missed it until the level rose. It was made on ad39fcbbe, unchanged.

**What it cost: 80 stories.** About a hundred ran at level 6, as they played a history that level 7 refuses: a job that grows behind its follower, that spans lanes, or that goes on after its cancel. Those that passed at level 8 stay. Sixteen only happened to use such a history, and were rewritten. The others went, and so did the second run of `JobModelTest`. Records of such jobs can still lie on old disks, so the code that reads siblings and unsealed jobs stays, and is now tested only by reruns in several lanes and by the pinned samples. A model tester read the deletions, and named three whose code still runs. Two about late calls came back with another history. The index of older jobs is now tested on pinned disks, but no longer on full ones.

Three more tests had leaned on level 6 unseen. Two open old disks, and now meet a seal and a wait for `resume`. `ReplicationStoriesTest.writesSurviveTheLossOfBothWholeReplicasDuringACopy` needs a copy that is still under way, and its rig had used the slow copying of level 6. It no longer found the shard waiting, so its backlog is ten times larger, with the same assertions.

Two ways to keep the stories were weighed, and not built. A switch in the product would keep six branches only for tests. Patching the old rules into a copy of the peer, as planted bugs are, would test a mixture that no pool runs.
