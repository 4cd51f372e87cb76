# Mends that were left out of 0.7.0

All of `.ci/run` passed on ba0f5d5a. Five mends followed, and then fault seed 2345 failed: a peer of 13,671 MB ran tasks that used 15,135. It already fails on 0a943d4e, before the last of them.

We do not know whether a mend caused that, or only moved the seed onto an older fault. We could not trace it before the release, and would not drop the seed. So the code went back to ba0f5d5a's. That does not show that the fault is gone.

| Commit | The mend | Its entry |
| --- | --- | --- |
| 89be1848 | A request stays within its limit. | [The last changes](trying-the-last-changes.md) |
| 57734cf3 | A wide task waits a minute at most for a better peer. | The same |
| db536416 | Slowed tasks keep a floor. Suspect this one first, as it changes speeds on a peer. | [The black box](black-box-for-0.7.md) |
| e9ce1391 | Tiny lanes ask for prices in turn. On crowded cores, 9 of 11 tasks of another lane still failed with it. | [Old finds](old-data-and-old-finds.md) |
| e667274c | A late cancel spares a later rerun. | |

dbb1fae1 has all five, and five more tests that are expected to fail. Replay seed 2345 there, mend it, and revert the commit that added this entry. Other entries' runs "after the last mend" had these mends.
