# The simulated operator left a new stable peer astray (seed 1816)

**Found by** the fault swarm, once other changes had redrawn its seeds.

**How it showed.** A new stable peer never joined the healed pool, and said that no member answered at its `--join`.

**Cause.** The harness was wrong. While that peer was starting, the storm dealt all three addresses in its `--join` to workers that had joined by token. Those know no knock, by design, and the peer had never had a view. The manual tells the operator to correct such a `--join`, but the simulated one did so only for workers.

**Fix.** It now does so for a stable peer that has stored no view, too. One that has a view must still find the pool by itself.

**Test.** The seed fails before this change, and passes after it, on the same code.
