# A relay could pass between two machines of a task

**Found by** a model tester of what the code assumes, from reading. We then showed it between three networks of one test on loopback.

**Cause.** Each end proves the task's ticket by a MAC of both certificates, which were sorted. Two peers that have the pool key show the same certificate. So a relay that shows its own to both gets the same text on both sides, and can then read and write a rank's streams.

**Fix.** From level 8 the client's certificate comes first. Equal texts would then need the relay to hold a member's key. A member takes both forms at level 7, as its caller may hear of the finish first, and only the new one from level 8.

**Not chosen.** Keying material that TLS exports would bind the session itself, but the ordered certificates need no further call of the TLS library.

**Test.** `JoinTokenTest.noRelayGetsBetweenTwoMembersThatHaveThePoolKeyFromLevel8On` shows the relay passing at level 7, and refused at level 8.

**What is left.** The hole is open until `allot upgrade finish`.
