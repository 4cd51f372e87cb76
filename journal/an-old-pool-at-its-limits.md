# An old pool at its limits

## The question

The target is a pool that keeps 48 million results and a million jobs. The largest history tried was [26 million](a-day-of-history.md), on three stable peers that shared four cores with their client, and shards have since come to open and write their snapshots a page at a time.

Does a pool of the full age still serve, through a crash, the refill of an empty peer, a backup under load and the expiry of everything? And does anything grow over an hour?

Peers that share a machine also share its disk and page cache, which hides what a refill and a backup cost. The smallest cluster that answers this has four stable peers, so that one can be wiped, and a client.
