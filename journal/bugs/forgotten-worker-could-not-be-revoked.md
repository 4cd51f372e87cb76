# A worker that was long gone could not be revoked (Q27 of 0.9.0 in part, and the later rolls-3)

It was known from reading, and a story showed it.

**Cause.** The view keeps only 512 former workers, and a revocation named the credential's disk, which nothing else shows.

**Fix.** Each id of such a worker tells 23 bits of that disk, and its tasks record the id. From level 8, `revoke-worker` takes an id that the view does not know, and revokes those bits under every join token.

**Test.** `JoinTokenStoriesTest.soCanOneThatDiedBeforeHundredsOfOthersByAnIdThatItHad`. By its host's name the worker is still not found, and the story now demands that refusal. It was not run on real peers.

**Cost.** The pool cannot tell a mistyped id from a forgotten one, so it takes both. A model tester showed on real peers that one wrong digit then prints `Revoked`, while the worker stays (rolls-3), where 0.9.0 refused. That is open: the command only says to check the id, as a mend needs a new option. `anIdThatNoWorkerEverHadIsNotCalledRevoked` is expected to fail. One other worker in eight million has the same bits, and must join anew.

**The rest of Q27** needs new features. To bound the names and zones that a worker may take, a token needs new options. Giving a name to its first holder would let a thief come first, and shut the true machine out.
