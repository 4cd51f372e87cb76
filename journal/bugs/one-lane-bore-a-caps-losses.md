# Under a shared cap, the lane of brief tasks bore all the time in transit

**Found by.** A model tester of shares, as a lead from ten minutes on crowded cores.

**How it showed.** Four lanes shared a cap of 12 on three real peers. The one with tasks of 100 to 300 ms got 1.77 of its 2 slots, and the others 98% or more of theirs. With syncs of 20 ms, the simulator has it 17% short.

**Cause.** A claim counts against a cap while it waits for disks, so the lanes together get less than their dues. All fall behind, and deadlines counted lag only up to 8 s. The lane that was furthest behind so never won a slot from the others.

**Fix.** Under a shared cap, deadlines count all lag. It is kept while the lane's claims are within one task of its due. A lane that is behind inherits no due from its siblings, so that what it holds beyond its own pays off its lag. In the simulator all four are now 5.6 to 6.7% short.

**Test.** `FullCapStoriesTest.whatSlowDisksCostACapIsSharedByWeight`. Of the first 100 share seeds from 820001 with a cap on a group, five failed before and four after, and 80.5 and 80.6% of the slots were busy.

**What failed.** Counting all lag only for brief tasks put that lane 35% over, as it inherited dues and so stayed behind. With that mended, the lane of middling tasks was 11% short. Keeping that one's lag too left the lane of long tasks 28% short. The rule must be the same for all.

**Not mended.** The group as a whole still loses that time. So does a lane at its limit for `--no-suspend`, which had 6.55 of 7 slots with tasks of 200 to 600 ms.
