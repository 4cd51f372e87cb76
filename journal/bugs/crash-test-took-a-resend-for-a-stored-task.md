# `CrashTest` could take its own resend for a stored task

**Found by.** Our own run of the checks, once.

**How it showed.** `withTwoOfThreeReachableSubmissionIsRefused` sent 64 refused tasks again after a restart, and some came back as duplicates.

**Cause.** That second client retries. If its first try ends as unknown while the pool heals, its next is a duplicate. We infer that this happened: the test could not tell it from a refused task that was stored, and the run's records were not kept.

**Fix.** It now sends other tasks under the same keys. A stored task then gives a conflict, which fails the test, and only the client's own resend gives a duplicate.
