# A command gave up at once if its peer was restarting (clients-20)

**Found by.** A model tester of the clients.

**How it showed.** `job watch --patience 60s` failed after 0.4 s with "Connection refused".

**Cause.** A client that has never connected takes its URLs for a mistake, and every command is a new client.

**Fix.** The command line waits for a peer that refuses or does not answer, and says so at once. A wrong name or certificate still fails at once, and so does the pool of `allot up`, which does not restart by itself. The libraries keep their documented rule. The cost is that a mistyped port takes 30 s to fail.

**Test.** `UsageTest.aPeerThatIsDownAsTheCommandStartsIsWaitedFor`.
