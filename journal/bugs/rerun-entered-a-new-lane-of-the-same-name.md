# A rerun entered another team's new lane of the same name (admin-5, admin-12)

**Found by.** A model tester of the operator's tools.

**How it showed.** A lane was removed, and a new one got its name. The admin's rerun of the old lane's job ran in the new one, under its identity, with the old team's sealed password.

**Cause.** A request names its lane only by path.

**Fix.** `first_sender` has the lane's serial, which a sealed value also depends on. `Senders` refuses a rerun in a later lane of that name. For a result of 0.5.0, which has no serial, it refuses if the name has passed on at all.

A result of 0.5.0 has only its token's name, and a new token of that name gave its rerun another account (admin-12). Tokens now say whether they were made since the upgrade, and such a one stands for no old result.

The tester also showed that a rerun follows a change of the lane's `account`. That stays: the lane is the same, and its waiting tasks follow the lane file too.

**Tests.** In `ResendStoriesTest`, `aRemovedLanesTaskIsNotRerunInANewLaneOfItsName` and `anOldResultWhoseTokenIsGoneIsNotRerunUnderAnotherAccount`.

## The fix refused too much (keeper-1)

A model tester of the operator's tools found that after an upgrade no job of 0.5.0 could be rerun in a lane whose name had ever passed on, even a job of today's lane. An old result does not say which lane holds it, so the pool assumed the worst. `job rerun` knows that from the job's listing, and now says so in `first_sender`. The end of `ResendStoriesTest.aRemovedLanesTaskIsNotRerunInANewLaneOfItsName` shows the pool's half, and `RerunTest` the command line's.

An old task with a sealed variable is still refused in such a lane. Its seal covers `first_sender`, and opening a secret for another team would be worse.
