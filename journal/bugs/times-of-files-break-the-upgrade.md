# Keeping files' times broke three uses (recheck-files-1, recheck-files-2, recheck-files-5, open)

**Found by.** A model tester who tried to break the mends of files. Each case showed in two runs of two, and its control held.

**How it showed.**

1. Send part of a named job with `--send` to a pool of 0.7.0. Upgrade it, run `allot upgrade finish`, and repeat the command. The answer is `conflict`, though no file was touched.
2. At level 6, run `job get` of 0.7.0 on a new result. It fails on the unknown field `mtime_ms`. The manual then had clients upgraded last.
3. `--send` a folder of 99,000 files whose paths have 50 characters. 0.7.0 takes it, and the new code refuses its list as too large.

**Cause.** [The mend for `make`](make-keeps-a-stale-product.md) adds a time to each entry from level 6 on. So the same files have another digest, the old `FileSets.read` refuses the list, and each entry takes 25 bytes more of an unchanged `FileSet.MAX_BYTES`. By reading, `--collect` meets that limit too.

**Fix.** None was tried. The change stays, as the bug that it ended was worse. The upgrade's steps now go around the first two, which mends neither.

**Test.** None yet.
