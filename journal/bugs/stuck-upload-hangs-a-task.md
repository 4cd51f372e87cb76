# An upload that was not read hung its task (contracts-3)

**Found by.** A model tester of what allot assumes of S3.

**How it showed.** One connection stopped taking a piece. The task kept its slot, and was charged, until that connection was closed.

**Cause.** Only reads had a time limit.

**Fix.** Each try has 90 s in all. The store now uses Apache's client, as by our reading the JDK cannot close a TLS socket while a write holds its lock. Small pieces no longer wait for the memory that stuck ones hold.

**Cost.** A connection that is slower than 47 KB/s cannot move a whole piece. A call to a folder still has no limit, as the kernel offers none.

**Test.** `S3StoreTest.anUploadThatIsNotReadIsTriedAgain`.
