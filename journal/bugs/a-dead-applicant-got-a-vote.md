# A dead applicant got a vote (seed 9301968)

**Mended in part.** A fresh fault seed found it, at 68973cca1.

**How it showed.** Peers were dealt each other's addresses, and all were drained. A paused peer then passed on two old applications. Both applicants were admitted as voters, at addresses that others held by then, and never heard of it. After a restart of all, four of six voters' disks answered where five are needed, so the pool waited for an operator though no disk was lost.

**Cause.** An application must name the members with its disk or node id, which proves that it is not late. It need not name a member at its address, though a live applicant always does.

**Fix.** A stable applicant must name those too. One that does not applies again, once it has been told of them.

**What is left.** A peer that dies just after it has applied still gets a vote, until it is removed 13 s later. If the whole pool stops meanwhile, that disk counts, and must be given the others' addresses. Holding back a newcomer's vote was not tried, as it changes who votes.

**Test.** `ViewDraftTest.aLateApplicationFromAnAddressThatAnotherHasTakenIsRefused`. The seed passes with the fix, but its run parts from the old one long before the failure, so that proves little.
