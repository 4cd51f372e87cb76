# Keeping files' times broke three uses (recheck-files-1, recheck-files-2, recheck-files-5)

**Found by.** A model tester who tried to break the mends of files. Each case showed in two runs of two, and its control held.

**How it showed.**

1. Send part of a named job with `--send` to a pool of 0.7.0. Upgrade it, run `allot upgrade finish`, and repeat the command. The answer is `conflict`, though no file was touched.
2. At level 6, run `job get` of 0.7.0 on a new result. It fails on the unknown field `mtime_ms`. The manual then had clients upgraded last.
3. `--send` a folder of 99,000 files whose paths have 50 characters. 0.7.0 takes it, and the new code refuses its list as too large.

**Cause.** [The mend for `make`](make-keeps-a-stale-product.md) adds a time to each entry from level 6 on. So the same files have another digest, the old `FileSets.read` refuses the list, and each entry takes 25 bytes more of an unchanged `FileSet.MAX_BYTES`. By reading, `--collect` meets that limit too.

**Fix.** Times, and an item's leading zeros, now follow the JSON as a tail of blanks. The JSON is again byte for byte that of 0.7.0, so its readers take it, and its limit is unchanged. The tail has 3 MiB of its own. The peer that accepts a task adds the digest of the JSON alone to each name in `send`, and only that goes into the task's digest. So a file that was merely touched is no conflict either. The first version showed both digests in a task's request, which the command line would have taken for a path.

| Option | Why not |
| --- | --- |
| Strip the times for an old client | It checks the bytes against the result's digest. |
| Keep times beside the set, under its digest | Two builds with equal content would get each other's times. |
| A second digest in the result | `get(result.files)` would lose the times, and each task would store two sets. |
| A hidden file in the set | Old Python programs would find it among their files. |

None of these was built.

**Cost.** The tail is odd to read. A check for conflicts now reads the sets that it names, once for each peer, so it needs the store. A client of 0.7.0 still fetches item `01` into the folder `1`.

**Test.** All three cases failed on three real peers that had rolled from 0.7.0, and held after the fix, with 99,000 paths of 60 characters. `PackingTest.timesAreNoPartOfASetsJson`, `timesTakeNoRoomFromAListsFiles` and `test_the_same_files_with_other_times_make_the_same_task` keep them.

**A model tester then tried the fix.** The command line still made a lone task's key, and an unnamed job's name, from the digest with times, so a touched file ran a task twice (recheck-store-14). It now uses the digest of the content, as `test_a_touched_file_makes_no_new_key_or_name` checks.

If the store had lost a set's list, a resend with touched files was a duplicate that mended nothing (recheck-store-18). The peer that finds a duplicate now looks up its first sets. For one that is lost, it notes the new set as a stand-in, which workers and sweeps follow. The task then sees the times that its latest sender saw. Taking any set of the same content would have been simpler, but another task's times could give `make` a wrong result. `FileStoreTest.sendingATouchedFileAgainMendsALostSet` and `test_a_resend_of_touched_files_mends_a_lost_list` keep it.

That costs a resend one look-up for each distinct list of sets. So if a job's tasks were first sent with several sets of times, one request mends only those of its last task.

**Run later on the code before the mend (91a3c143).** `test_a_resend_of_touched_files_mends_a_lost_list` fails there.
