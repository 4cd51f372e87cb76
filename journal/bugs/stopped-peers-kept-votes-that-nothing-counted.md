# Stopped peers kept votes that no grant or warning counted

Ids: seats-1, seats-2, seats-4. A model tester of membership found them on real peers.

**How it showed.** A pool of three halted when its second machine was replaced, long after the first. With three of eight peers shut down, `allot stop` got leave for a fourth, and the rest lost their majority. With two of eight shut down, the status named no risk for a zone whose loss then stopped the pool.

**Cause.** A member is in touch only while it hears most of all the seats, and [stopped peers keep some](../stopping-a-pool.md). Five classes each predicted that with a sum of their own, and three left those seats out or took them for running peers. Besides, a kept seat went to a newcomer only once its holder had been removed. A successor that came in the 15 s before that made a fourth seat, which then stayed for a day.

**Fix.** `Headcount` is the only such sum. Grants, the halt, resignations, readiness and the risks all ask it. A stop that would cost the majority waits, and says which disks to forget. The status lists every kept vote. A newcomer takes the seat of a stopping member if the seats would otherwise grow to four or eight. No quorum has changed.

**A choice.** The first plan took the seat only from a stopping peer that was already a suspect, in case the newcomer died. But a successor can as well join while the old peer finishes its tasks. Going from four seats to three lowers the majority by the very vote that it takes, so no failure is worse for it.

**Cost.** Such a replacement leaves a plain pool of three, which needs all three disks after a power cut. `allot stop` and `allot restart` wait in a pool that has five running peers and three stopped.

**Not changed.** A successor that is added before SIGTERM makes a pool of four, of which one then stops. That cannot be told from the start of a whole stop, so the seat stays. The status now says that one more loss would stop the pool, and how to end that.

**Tests.** `RepairStoriesTest` and `PoolRisksTest`. I expected a pool of seven to halt after a replacement too. It did not, as four members may decide without the kept seats, so that story checks the seats themselves.

**One decree that does both (fault seed 102640).** The swarm later found a replaced peer that kept its vote all the same. One decree had removed it and admitted its successor, and the rule looked for a seat to take only among the members that stayed. So a pool of seven had eight seats for a day. The rule now also looks among those that the decree removes. `ViewDraftTest.aSuccessorTakesTheSeatOfAPeerThatLeavesByTheSameDecree` fails without that. The race is a few milliseconds wide, and was not shown on real peers.
