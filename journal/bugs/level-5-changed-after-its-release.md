# Level 5 changed after its release

**Found by.** A developer, who compared `formats/level-5.txt` with that of 6ec30c84 before opening level 6.

**How it showed.** Among about 110 renames, which change no bytes, `Outcome` had gained a component, `cause`. It was seen by reading, and never shipped. By the code, a peer of 6ec30c84 would have closed its link at each outcome that had a cause. The other way round was worse: a new owner would have found no cause in an old worker's outcome, so a cancelled run would have read as failed, and a requeued one would not have run again.

**Cause.** `LevelsTest` lets a level be rewritten until the changelog names it under a version. 6ec30c84 was released while its changelog still said Unreleased.

| Option | Outcome |
| --- | --- |
| Mark the component for level 6 | Not built. Level 5 would still need the text, so each cause would have two sources. |
| Derive the cause from the reason, in one method | Built. The callers keep their enum, and the bytes are those of 6ec30c84. |

**Fix.** `Outcome.cause()` reads the reason. Only a worker writes that text, so a task cannot forge a cause. The sample `format-5.json` is now the one that 6ec30c84's own code makes, and level 6 is open.

**Test.** `LevelsTest`, against the restored description.
