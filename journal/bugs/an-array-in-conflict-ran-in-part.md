# An array that was called a conflict ran in part

Id: caller-17 of 0.9.0. A model tester of the clients found it.

**How it showed.** The array 1-3 was stored, and 1-6 was then sent over HTTP with another script. The answer was `conflict`, which says that nothing was stored, but 4 to 6 ran.

**Cause.** The answer for an array took a partial refusal for `unknown`, and not a partial conflict.

**Fix.** An array of which anything may be stored is `unknown`. Its error is still the conflict, and says how many elements are stored.

**Cost.** None. Those elements still run, as the other tasks of any request with a conflict do.

**Test.** `ArrayStoriesTest.anArrayThatIsPartlyStoredIsNotCalledAConflict`, which failed before.
