# A damaged backup was called whole (contracts-18, N82)

**Found by.** Two model testers of backups.

**How it showed.** One bit of a page flipped in a proxy. The backup was saved, passed `restore --check`, and could not be restored. Earlier, a file with bytes after its end and one with a flip in its directory had passed the check too.

**Cause.** Only the pool read a page's own checksum. The clients checked the archive's, which they had made from the damaged page.

**Fix.** Both clients check each page and the head as they arrive, and again when they read a file, so old files are judged rightly too. A save fails at a damaged part. It does not fetch it again, as an operator should hear of a path that changes bytes.

The two earlier files are still accepted. Their damage is in bytes that nothing reads, so they restore whole. `aFlippedBitIsRefusedUnlessItChangesNothingThatIsRead` flips every bit of a file to show that.

**Tests.** `BackupFileTest.aPartThatWasDamagedBeforeItWasWrittenIsRefused`, and `DisturbedBackupTest` in the Python client.
