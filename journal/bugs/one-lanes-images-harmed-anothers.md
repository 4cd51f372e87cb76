# One lane's images pushed out another's (N42, N62)

**Found by.** It was known from reading, and from [a trial on a small disk](../trying-images.md).

**How it showed.** Large images evicted a small one. On a nearly full disk, any lane's pull failed its task once the cache was overdrawn. Pulls that would each have fitted failed together.

**Cause.** The cache knew nothing of lanes, and a pull had one try.

**Fix.** The lane that holds the most loses its oldest image first. Only that lane's task fails for an overdraft, and another's goes back to its queue. Pulls that filled the disk together are repeated in turn.

**Cost.** A lane with one large image in steady use can lose it between two tasks, before others' stale small ones. A second try waits up to two minutes for other pulls, and for the second tries before it.

**Tests.** `SharedImageCacheTest`, and in `ImageCacheTest` `aModestLaneDoesNotFailForADiskThatAnothersImagesFilled` and `pullsThatFillTheDiskOnlyTogetherAreRepeatedInTurn`, failed before. No real disk was filled.
