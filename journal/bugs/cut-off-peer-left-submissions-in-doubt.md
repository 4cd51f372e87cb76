# A peer that was cut off left submissions in doubt

**Found by.** The black box's scenario `split`, in its check `minority_refuses`.

**How it showed.** From 6 s into a split, a peer of the minority answered a submission with a bare 503. Both clients then report `unknown`, where the manual promises `refused`, so a sender cannot safely take its task elsewhere.

**Cause.** Our own [mend of N40](revocation-confirmed-beside-a-silent-peer.md) refuses every token on such a peer, before the gateway sees the tasks. Only the gateway turned "unavailable" into an answer for each task. We had run the unit tests and the swarm after that mend, and not the black box.

**Fix.** The route answers `refused` for each task whenever it fails as unavailable before it has handed the tasks to the gateway. That also covers a file store or a registry that is away. Once they are handed over, only the gateway knows what is stored, and its failures pass unchanged.

**Another option.** Exempting the route from the check of tokens would let a peer whose views lag accept tasks from a revoked token.

**Test.** `HttpApiTest.aPeerThatIsCutOffSaysThatItStoredNoTask` fails without the fix.
