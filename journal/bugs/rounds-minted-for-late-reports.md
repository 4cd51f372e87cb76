# An idle pool minted further rounds (core-8)

**Found by** a model tester of the core, who started 16 real peers on 4 busy cores.

**How it showed.** With no task sent, the pool had minted four or five rounds in place of three. Conservation held, but only spending should bring a round.

**Cause.** An owner took every shard that it had not heard for 4 s to be out of reach, and itself to be the first owner. It then found the pool short.

**Fix.** It waits for the report of each shard that the view shows in reach. It does so for at most 30 s, as a shard can be silent without the view knowing, and the pool must not run dry for that.

**Cost.** A round can come 30 s late, when 120 s of allowance is left. A pool that has just grown many times over has less than that in hand.

**Test.** `MintStoriesTest.reportsThatAreLateBringNoRound`.
