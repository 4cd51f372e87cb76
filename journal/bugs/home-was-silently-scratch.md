# A person's `HOME` was silently the scratch folder (senders-6)

**Found by** a model tester of the clients.

**How it showed.** A home belonged to root and to its user's group, which could write there. A task saved `~/result` and succeeded, and the file went with the scratch folder.

**Cause.** The peer passed on a home only if the account owned that folder.

**Fix.** A token's account always gets the home that the host lists for it, as `sbatch` jobs did already. A better test of the folder was the first idea. But a root peer cannot judge ACLs or see through `root_squash`, and a home that is briefly not mounted would lose files in the same way.

**Test.** `TaskUsersTest.aTokensAccountComesFirstWhereItOrItsGroupIsAllowed`, which had asserted the old rule for the account `bin`.

**Cost.** Where the home is missing, a write to it now fails. Such a task can set `HOME=$TMPDIR`.
