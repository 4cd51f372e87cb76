# Each new certificate stalled its worker

**Found by** a profile of 4,000 workers from `allot bench-workers`, once those joined by token. Their machines were saturated, and the pool never filled.

**Cause.** Netty puts a TLS context's key into a PKCS12 store, which stretches its empty password for 25 to 100 ms. A peer has four contexts, and builds them again for each certificate. A stalled worker fell out of touch, renewed its certificate for that reason, and stalled again.

**Fix.** The store, which is only in memory, is of the type JKS. Four contexts take 3 ms, against 204. A worker also [no longer renews](workers-kept-a-pool-from-starting.md) for being out of touch.

**Test.** `JoinTokenTest.anOutageRenewsNoCertificate` guards against the circle. No test times the contexts.
