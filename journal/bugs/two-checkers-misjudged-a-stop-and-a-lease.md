# Two checkers misjudged an evicted gang and a lapsed lease (seeds 719291 and 715295 of 0.9.0)

**Found by** fresh fault seeds. A model tester traced both to the checkers.

**719291.** All machines of a task were told to stop, and its command ended by itself 0.25 ms before the others died. `TaskStory` dated a member's stop by its death, and so saw a finished task run again. The tester proposed to compare the times at which each was told. That became needless, as only a task's first machine now decides an eviction, and a simulated command that ends in its grace period counts as killed, as a real one does. So the clause about members was deleted, and the checker is stricter: a second run needs the first machine's own run to have been stopped.

**715295.** A peer woke with a lapsed lease, in touch again, and paused a `--no-suspend` task that the lease had already stopped. `RunCheck` knew no lease. For a while it excused a suspension in the turn in which a lapse was found (f9273a706). Then [the peer was mended](lapse-froze-tasks-for-a-review-more.md), so that it suspends nothing when it wakes in touch, and the excuse was taken out again.

**Checked.** Both seeds pass, which proves little, as other changes had redrawn them. So did 100 fresh seeds with tasks on several machines.
