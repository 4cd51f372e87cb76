# One token's previews held the protocol loop (tenants-5)

**Found by.** A model tester of the guards between teams.

**How it showed.** A read-only token kept 100 previews of 4,000 lanes in progress on each peer. The peers suspected each other, and no lane's task was accepted.

**Cause.** Calls with a body took no turns, as submissions are paced further in. A preview has a body, and nothing paced it.

| Option | Outcome |
| --- | --- |
| Pace it as a read | Not built. A token has 64 such turns, and the tester saw one burst of 100 get a peer suspected. |
| Work it out off the loop | Not built. It draws from the loop's random numbers, and asks which shards are in reach. |
| One at a time for each token, with a rest after each | Built. |

**Fix.** A route can be marked as costly. The token's next such call waits four times as long as the last one took, or 2 s at most, and is dropped if its caller has hung up.

**Test.** `HttpLimitsTest.aTokensPreviewsGoOneAtATime`, which failed before.
