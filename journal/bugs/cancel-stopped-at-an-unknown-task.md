# `allot cancel` stopped at an unknown task (connect-8)

**Found by.** A model tester of the clients and connectors.

**How it showed.** Of 201 names with one wrong, 63 tasks were cancelled, and the message named none of them.

**Cause.** The first error ended the stream of concurrent calls.

**Fix.** Every task is tried. The command then names those that it could not cancel, and fails.

**Test.** `JobEndingsTest.anUnknownTaskDoesNotSpareTheOthersFromACancel`.
