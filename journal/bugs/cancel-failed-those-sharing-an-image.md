# One cancel failed all tasks that waited for the same image (keys-9 of 0.9.0)

**Found by.** A model tester of tokens and the file store.

**How it showed.** On a worker that had joined by token, one task was cancelled while its sent image was fetched. All 40 tasks of another job with that image ended with 126.

**Cause.** One pull serves all tasks of a lane, and runs in the name of the first task's attempt. The stable peers refuse an attempt that is over. `ImageCache` gave that refusal to all who waited, and remembered it for the next ones.

**Fix.** A refusal of the attempt is `ImageCache.Refused`. Only the task in whose name the pull ran gets it, and the next one that waits pulls anew, from the pieces that the cache of files has. An evicted attempt is refused in the words of an outage, so an outage passes on in the same way.

**Test.** `ImageCacheTest.aPullThatIsRefusedToOneTaskPassesToTheNext`. It failed with the fix undone.
