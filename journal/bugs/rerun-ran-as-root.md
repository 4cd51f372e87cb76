# The operator's rerun ran a team's command as root (tasks-19)

**Found by.** A model tester of running commands.

**How it showed.** On a pool that root started with `allot up`, a team's job failed in a folder of root's. The operator gave `allot job rerun`, and
the team's command ran as user 0. On any pool, a rerun ran under the account of whoever asked for it.

**Cause.** A rerun sends the failed task's request anew, and that request was shown without its sender. So the admin became the sender.

**Fix.** The shown request now has `first_sender`, and `Senders` judges it on every submission, so programs that resend a request are covered too. The
admin's rerun runs as the first sender, even if that token is gone. Any other token must have the same account. A check in the command line alone was
the first idea, but it cannot learn who its caller is, and it would have taken reruns away from operators.

Results of 0.5.0 have only the token's name, so for those the account is the one that the token has now. If that token is gone, the rerun is refused. At first it counted as having no account,
and a model tester of the fixes got a sealed value that way (recheck-tasks-8). A team without an account may rerun the
admin's task. It then runs under the lane's identity, and shows the team as its submitter.

**Test.** `ResendStoriesTest.theAdminsRerunRunsAsTheFirstSender`, `aTeamsRerunNeedsTheFirstSendersAccount` and
`anOldResultWhoseTokenIsGoneIsNotRerunUnderAnotherAccount`.

## The command line of 0.5.0 still did it (keeper-5)

A model tester of the operator's tools used the old `allot job rerun` on new peers. It drops `first_sender`, which it does not know, so a team's command ran as root again. The pool now refuses a task of `NAME.rerun-N` whose key names a task, unless it has `first_sender` (`ResendStoriesTest.aRerunThatDoesNotSayWhoSentTheTaskIsRefused`).

An old client's rerun with `--as` is not caught. Its keys look like those of a job whose items are dates, which must keep working. Real ids are as short as `2-0-0`, so only a search for each such task on its shard could tell them apart, which we did not try. The changelog says to upgrade the clients, and `ResendStoriesTest.suchARerunIsRefusedUnderAnotherNameToo` is the expected failure.
