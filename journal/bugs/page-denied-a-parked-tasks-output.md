# The page denied a parked task's output (page-3 and page-5 of 0.9.0)

A model found both by comparing the web page with the command line.

**How it showed.** A task that had printed for 80 s waited for its silent peer, and the page said "Nothing printed yet." After a peer's death, a note under the chart blamed slowed tasks for figures above the pool's size.

**Cause.** The API gives a parked task's output as empty, and only `allot logs` looked at the task's cause. The note knew one of its two reasons.

**Fix.** The page says that the output is on a peer that fell silent. The note also names a pool that has shrunk.

**Test.** `fidelity.test.js` shows the page a task with that cause, and failed without the fix. The note's wording has no test.
