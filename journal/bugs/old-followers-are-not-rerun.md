# Followers that 0.6.0 cancelled are not rerun (backup-5, open in part)

**Found by.** A model tester of backups and upgrades.

**How it showed.** Under 0.6.0, let a job fail, so that its follower is cancelled. Upgrade, and run `job rerun --followers`. In three runs of three it exited with 0, and the follower did not run.

**Cause.** `Downstream` finds followers by the rows of `Successors.note`, and `LaneImport` writes none. A queue that still waits writes its own when it follows again, but a cancelled one does not.

**Fix.** [The false success is mended](followers-were-left-out-in-silence.md): the command says that it cannot know those followers, and exits with 1. It still does not rerun them, and it fails for an old job that had none.

**Test.** `OldFollowerStoriesTest` is expected to fail, and shows that needless failure. It does not cover a follower that 0.6.0 itself cancelled.
