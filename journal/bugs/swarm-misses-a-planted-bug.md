# The swarm hardly ever catches one planted bug

**Open.** Our own run of the checks showed it.

**How it showed.** `TAKE_A_WHOLE_JOB_FOR_ONE_CUT_SHORT` was first caught by seed 750. After later mends had shifted the runs, the search for it alone went on for over 15 minutes. All other planted bugs fall by seed 151.

**Cause.** By reading, the checks see it only if a whole job is cancelled and still succeeds, which the swarm seldom draws.

**What we did.** `PlantedBugTest` now requires a story to catch this bug, and no longer the swarm. **That is weaker:** the mistake stays guarded, but nothing shows that the swarm would find its like.

**The fix that is left to try.** The swarm should cancel some jobs just as they end, and the bug should then go back among the others. That shifts every seed.
