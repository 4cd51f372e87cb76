# Sealed values reached other people (tasks-12, tasks-9)

**Found by.** A model tester of running commands. The guesses came from reading the code.

**How it showed.** Bob sent Ann's shown request again, and it ran as Bob with her secret, which his `~/.profile` printed. A read-only token could test
guesses at a sealed value with `/v1/conflicts`. `DB_PWORD`, a URL whose user has an `@` and a PGP key were not sealed at all. A sealed value beside half
a surrogate pair gave 500.

**Cause.** The seal's key left out who sent the task. The patterns were narrower than the manual. The request was encoded before it was validated.

**Fix.** The key includes `first_sender`, so a resend must keep it, and the gateway then demands that sender's account. Seals that 0.5.0 showed no longer
open; reading the task again gives new ones. `/v1/conflicts` needs a token that may submit, and keys of another account are conflicts whatever the guess.
Every name with `pw` but `PWD` is sealed.

**What is left.** Tokens that may submit under the same account can still test guesses, by resending the key. They also share that account's files. Keys
that 0.5.0 stored have no account until they expire.

**Test.** The last three tests of `SecretsTest`, and `ReadOnlyTokenTest.itCannotTestGuessesAtAStoredTask`.
