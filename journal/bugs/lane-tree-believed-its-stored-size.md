# A lane tree believed its stored size (N59)

**Found by.** A model that changed single bytes of encoded records.

**How it showed.** Decoding one `LaneTree` ran out of memory. Checksums and TLS keep such a byte from a real peer.

**Cause.** The constructor made a vacant lane for every id up to the stored size, or up to any lane's id.

**Fix.** It refuses more than twice the ids that a pool can have in use.

**Not changed.** An internal error in applying a view still ends the peer, as half-changed votes could give a wrong answer. A proposer applies each decree before it offers it.

**Test.** `LaneTreeTest.aStoredSizeThatNoTreeCanHaveIsRefused`.
