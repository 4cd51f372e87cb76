# A hold went with its job's only request

**Found by** a model tester, as a lead. A story then showed it.

**How it showed.** A job was held while its first request was under way. That request stored nothing, and its resend ran at once.

**Cause.** A job of which nothing is stored or declared loses its record, and the hold was in that record.

**Fix.** A held job keeps its record, and lacks one task.

**Cost.** If nothing is resent, it is listed as incomplete until it expires or is closed.

**Test.** `LateOpeningStoriesTest.aHoldOutlastsTheRefusalOfItsJobsOnlyRequest`.
