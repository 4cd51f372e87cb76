# Peers behind one name were listed at dead URLs

Ids: N61, recheck-votes-3. A model tester of the fixes to membership found it.

**How it showed.** Peers shared an `--http-name`, and served clients on another network than they talked on. `allot keys` and `allot drain` then dialled addresses where nothing listened.

**Cause.** For a shared URL the list fell back on the advertised host, as the view held no other.

**Fix.** Such a peer tells the view where it serves. It does so once it has joined, since until then it does not know whether the pool is at level 6.

**Cost.** One more view for each start of such a peer. Its URL is wrong for the first second, and until the upgrade is finished.

**Tests.** `HttpEndpointTest`, which was expected to fail, and `PeerStoriesTest.peersBehindOneNameAreListedWhereEachServesClients`.
