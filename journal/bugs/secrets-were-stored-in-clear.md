# Secrets were stored unencrypted (N32)

**Found by.** It was a stated limit. `sbatch` made it worse, as it sends all of its caller's variables, and its token.

**How it showed.** `grep` found a job's `API_TOKEN` in the peers' data folders. Backups hold the same rows.

**Cause.** Variables were sealed only as they were shown.

**Fix.** From level 6, the gateway encrypts each variable that looks like a secret before the task goes to its shard. The worker opens it for the launch, and the gateway for a rerun or a reader. The key derives from the pool key, which no data folder or backup holds. Three things made this more than one call:

- **A resend must not conflict** after an upgrade or a new key. So the task's digest is taken before sealing, and goes to the shard with it.
- **A new pool key must open what the old one sealed.** While the key file has several keys, the first shard's owner puts each into the configuration, wrapped in the others. It drops those that are wrapped in a retired key. `allot keys`, for which the manual's steps already wait, fails until that is done.
- **A stolen backup must not be opened through the pool.** A sealed value starts with a NUL, which no client can send.

| Option | Why not |
| --- | --- |
| Encrypt whole stores | A machine that was off during a change of key could not read its disk, and a lost key would lose everything. |
| One data key for the pool's life | A leaked pool key and one old backup would open all later backups. |
| Refuse a restore with another key | A lost key would then lose the whole backup. Now only the tasks with secrets fail. They name the key, and can be rerun once peers have it. |

**Tests.** `test_no_secret_is_stored_in_clear`, which was an expected failure, `test_a_stored_secret_outlasts_its_pool_key`, both in `test_choices.py`, and `StoredSecretsTest`.

**Cost.** A backup's secrets need the key of its time. No design avoids that, as a new key is made with no knowledge of the backup. `allot keys` needs a quorum while a key is being added. A secret takes a third more room, and about 50 bytes.

**Left.** Other variables, arguments, scripts, input and output are stored as they are, and so are tasks from level 5. A weak password can be guessed against its task's digest. Equal secrets have equal texts. A backup that is taken while the file has both keys lets either key open what the other seals.

**Run later on the code before the mend (91a3c143).** Both tests of `test_choices.py` fail there, and find the secret in the stores.
