# An old command line reran tasks as its caller (N34)

**Found by.** A model that listed the known bugs from the changelog.

**How it showed.** `job rerun` of 0.5.0 sends the failed tasks' requests again by itself, and leaves out who first sent them. So a team's command ran with the admin's rights.

**Cause.** The pool once knew such requests by their keys, and that code was deleted.

**Fix.** A key of the form `JOB:ID` with no first sender makes the peer read that task. If it is in the same lane, has the same command and was sent by another token, the request gets 403. Refusing by the key's form alone would have refused honest keys such as `grid:1-2-3`, and going by the name `.rerun-1` would have missed `--as`.

**Cost.** Up to 100 reads for a request that has keys of that form.

**Test.** `TeamBordersStoriesTest.aRerunThatNamesNoFirstSenderDoesNotRunAsItsCaller`. It sends what that release's source sends. We later ran 0.5.0's own program once against each of two real pools, with the admin's token on a team's failed job. 0.7.0 accepted both tasks, and today's pool refuses them.
