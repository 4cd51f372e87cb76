# Steps of different sizes passed each other (turns-6)

A model tester of jobs found it.

**How it showed.** The steps of a job with `--max-running 1` ran out of order after a release or a begin time, if they asked for different memory.

**Cause.** Shards hear of a release at different times, so a task that is kept back holds up later ones of its kind. The kind included the size, as a task that fits no peer must hold up no others.

**Fix.** From level 8 a turn also has a hash of its waits alone. A task that is kept back by those holds up all that share them.

**Test.** `LostOrderStoriesTest.stepsOfDifferentSizesKeepTheirOrderThroughARelease`.
