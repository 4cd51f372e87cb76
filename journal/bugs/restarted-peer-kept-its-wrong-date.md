# A restarted peer kept its wrong date (ledger-1)

**Found by.** A model tester of the core, on real peers. [An earlier mend](tie-of-clocks-moved-the-date.md) caused it, so 0.7.0 does not have it.

**How it showed.** One peer of four restarted with its clock two hours ahead, while its link to one other was broken. Of 300 tasks, 116 ran an hour before their begin time, and a valid token got 401.

**Cause.** That mend made a peer keep its date unless a majority of all its neighbours, silent ones included, said otherwise. A new peer's date was only its own clock, and it got the same protection.

**Fix.** A date is kept through a tie only once it is confirmed, by a majority of clocks that agree or by a neighbour whose own date is confirmed. Only such a neighbour tells the date that it holds. Until then a peer follows most of the clocks that it has heard, as 0.7.0 did.

We first thought of counting only the neighbours that answer. That leaves one against one in a pool of three, and brings back the earlier bug when a peer dies.

**Cost.** None. At level 5 no peer tells its date, so there one against one still leaves a new peer with its own clock.

**Test.** `DateStoriesTest.aWrongPeerThatRestartsBehindABrokenLinkTakesThePoolsDate` failed without the fix, with three peers and with four. The find's script then held three times, as did its control.
