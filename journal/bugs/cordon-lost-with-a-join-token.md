# A cordon was lost with a new join token (steward-5 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** A cordoned worker took tasks again after it went from the pool key to a token, got a new token, or came back on an empty folder.

**Cause.** A cordon knows its peer by disk or node id, and each enrolment draws both anew.

**Fix.** Where either peer has joined by token, the view that admits a newcomer also matches cordons by host name (`ViewDraft.cordonsWithNewcomers`). At the same address the cordon moves. At another it is copied, unless its own peer is up or the newcomer is a known neighbour, as a host may run several peers. The proposer decides, with an amendment that level 7 has.

**Cost.** A new machine that joins by token under a cordoned one's name is cordoned, which `allot peers` shows.

**Test.** `JoinTokenStoriesTest.aCordonOutlastsAnEmptyFolderAndANewToken`, which failed before the fix.
