# Trying the pause, copied folders and old levels

A model tester tried these on real peers, on an overloaded machine.

| What was tried | Result |
| --- | --- |
| Folders on tmpfs, overlayfs and ext4, killed, and changed by `chown` and `chmod` | No false alarm. |
| Copies put back on those three | All waited, through a restart and a `recover --yes`. After a refound nothing ran before the resume. |
| A refill of every shard, `--first-job-id`, and two crashes of peers | No id repeated, and a team's `job wait` outlasted the pause. |
| A new peer against a running pool of level 5 | It is refused, and goes back. Its log gives the reason, but its status says only that no member answers. |
| Stopped pools of 0.7.0, and of 0.8.0 at level 5 | They opened whole, and the second went back to 0.8.0 and forward again. Once a `job release` ran out of patience just after the start. That did not recur, and was not traced. |
| A force, and a resume at once | [A bug](bugs/resume-came-before-the-pause.md). With its fix, 12 shards were forced and the pool was resumed. |

Swarm seed 17166 showed a gap in `LevelCheck`. A forced view kept a finish that was accepted but not installed, so it was at level 7 while the checker still counted 6. A forced view now counts as agreed, and its members must speak its level.

A pool at level 6 still does not pause. A refound could raise the level in the decree that pauses, but voters would then store parts of level 7 under a stamp of 6, before that decree is chosen. This was not built.
