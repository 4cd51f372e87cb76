# Borrowers lost their tenth beside their lane's tasks that cannot be slowed

**Found by** a model that compared the manual with that of 0.7.0.

**How it showed.** 0.7.0 says that a borrower keeps a tenth of its slots if its lane's share pays for that. [A later mend](lanes-left-short-in-the-swarm.md) let the share pay first for the tasks that cannot be slowed, as it had paid twice. That slowed borrowers further even where the tenth had cost no lane its share.

**What we tried.** On 16 simulated slots, `batch` is due 2 and `web` 14. `batch` has 14 long borrowers, and two tasks at a time that cannot be slowed. Each row is one run of ten minutes. The borrowers' first speed is from 5 to 20 s after `web` woke.

| Rule | Those tasks take 20 s: borrowers at first, and throughout | They take an hour: the same | and the slots of `batch` and `web` |
| --- | --- | --- | --- |
| 0.7.0 | 0.100, 0.138 | 0.100, 0.101 | 3.41, 12.59 |
| They are always paid first | 0.074, 0.133 | 0.026, 0.003 | 2.05, 13.95 |
| The same, and no borrower starts whose tenth the sure share would not pay | 0.051, 0.139 | 0.026, 0.003 | 2.04, 13.95 |
| They are paid first once the lane is 20 s ahead | 0.100, 0.138 | 0.100, 0.006 | 2.09, 13.91 |
| **The same at 16 s** | 0.100, 0.138 | 0.100, 0.005 | 2.07, 13.93 |

The third rule idled 14 of 16 slots in one case, while `batch` was alone. In the other it did not keep the borrowers out, and we did not look for why.

**Fix.** The rule of 0.7.0 holds until the lane is 16 s ahead. A lane that is ahead starts no more tasks that cannot be slowed, so if those end in time, its borrowers never lose their tenth.

**Where no rule can keep both.** With the tasks of an hour, two slots at full speed and 14 at a tenth make 3.4. That leaves `web` 12.6, and 5% under its share is 13.3. Only to kill a task, to slow one that must not be slowed, or to have left 14 slots idle would do. There the promise of shares goes first, and the manual says so.

**Test.** `FloorStoriesTest.aLaneWithTasksThatCannotBeSlowedKeepsItsFloorsWhileNoShareIsMissedForIt`. Both cases failed before. It was not run on real peers.

**Cost.** Such a lane is 3.5% over its share of the first ten minutes, where it was 2.5% over.
