# At-most-once tasks run again where no shard knows that it went back (admin-7)

**Open.** A model tester of the operator's tools found the first case on real peers, and the second by reading. Each has an expected failure in `ForgottenChangesStoriesTest`.

**A shard is forced at level 5.** Only its first owner knows that, as the row has no place for it until level 6. After the next change of owner, waiting at-most-once tasks run, as they did in 0.7.0. The dry run now says so, and advises finishing the upgrade first, which is no fix. Three ways were weighed, and none was built.

| Way | Why not |
| --- | --- |
| Hide the fact in a field of level 5 | That gives released bytes a new meaning, and an owner of 0.7.0 would ignore it. |
| Take every shard for forced after any recovery | It would end sound tasks as `lost`, also at the upgrade itself. |
| Refuse to force before the finish | A pool of both releases could then not be recovered. |

**Copies of folders are put back and refounded.** That begins no era, so the shards take it for a restart. A fix needs the first view under the new id to begin an era in which every shard counts as restored. It was seen too late to try that.
