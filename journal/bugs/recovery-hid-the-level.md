# A forced recovery was refused with a false cause (fault seed 17166)

**Found by.** The fault swarm, on 29fed383.

**How it showed.** Eight peers ran, and each status asked for `allot recover`. That answered "recovery needs two running peers", four times.

**Cause.** A voter had accepted the finish of an upgrade just before the pool lost its quorum. Then every peer went back to the earlier release, as no folder's stamp had risen. A forced recovery keeps an accepted decree, since it may have been chosen. So it built on the later level, which admitted none of the peers, and it reported only their count. The first guess was the drains that had been sent to all eight. Printing each refused peer's release showed the cause.

| Option | Outcome |
| --- | --- |
| Drop the accepted decree if nobody speaks its level | Not built. If it was chosen, a replica may already hold rows that the earlier release cannot read. |
| Name the level, and the peers that lack it | Built. |

**Fix.** `ForcedRecovery` names them, and says to start them on the later release. The swarm's operator already upgraded a peer whose log asked for that, and now does so at this answer too. It has no more time than before.

**Tests.** `UpgradeStoriesTest.aRecoveryNamesTheLevelThatKeepsItsPeersOut` failed before. With the fix applied to 29fed383, the seed passes.
