# A freeze after a command's end lowered its charge (fault seed 260)

**Who found it.** CI's swarm, at 1d8352842, after other changes had redrawn its seeds.

**How it showed.** A command that had slept for 13,297 ms was charged 12,181. It ended while its peer was paused. The peer woke, froze its tasks as it was out of touch, and exited before it had heard of the end. Its next process took the run over.

**The cause.** A process saves only its clock's sums. Its heir was asked for a reading from before the save, and drew a straight line from the start to those sums. So a freeze that came after the end was spread over the whole run. The error only ever lowered a charge.

**Wrong guesses.** The run's speed was a tenth, so we first suspected the charge for a slowed sleeper. Then we suspected a half-done command that had exited with 0 at a signal, which would have been a wrong result. The result's `finished_at_ms` was right, and its `suspended_ms` was the missing amount.

**The fix.** The saved progress also says how long its present pause has lasted. That is a new field, so the charge can still be low until `allot upgrade finish`.

**The test.** `KeptRunsStoriesTest.aFreezeAfterACommandHasEndedTakesNothingFromItsCharge`, which was charged 90.2 s for 100 without the fix.
