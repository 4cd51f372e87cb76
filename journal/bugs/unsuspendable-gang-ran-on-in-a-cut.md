# With `suspend: false`, a task ran on while one of its machines was cut off (ranks-5 of 0.9.0)

**Found by.** A model tester of the workers.

**How it showed.** The other machines ran on and were charged, and the task missed its time limit.

**Cause.** Members stand still only by running out of allowance, which never paused such a run.

**Fix.** It does if one of its gang's machines is not trusted in the view. Pausing it whenever it lacks allowance was rejected, as a change of owner could then suspend it. `RunCheck` allows just this case.

**Test.** `GangStoriesTest.soDoThoseOfOneThatIsNeverSuspendedForAnotherCause`.

**Cost and limits.** The others still use up their allowance first. The tester's task of 75 s was charged 80 s.
