# A backup that lacked output was called whole, and a wrong key went unnoticed (leads of 0.9.0)

**Found by.** A model tester of the operator's tools, beside steward-11.

**How it showed.** A backup during a peer's restart left five outputs out and exited with 0, and `restore --check` called it whole. One lost object, for its part, meant no backup at all. A restore under another pool key said nothing, and its tasks with secrets then failed.

**Cause.** The manifest did not say what was left out, and nothing looked at sealed values before a task started.

**Fix.** Every such backup is saved, with a `gap` in its manifest. The command then fails, and so does `--check`, unless the backup was made with `--skip-lost`. If the store has lost an object, the file that the backup would replace may have the last copy, so the new one is saved beside it. Output that its result already calls lost is no gap.

The peer that loads a page names the keys that it lacks for that page's unfinished tasks, and `allot restore` ends with an error that says what to do. A key's id in the head would have been cheaper, but earlier backups have none, and it would have alarmed pools without secrets.

**Tests.** `test_a_folder_gains_only_what_is_new_and_a_missing_object_is_named`, which used to demand that no file is left, `test_a_restore_has_earlier_attempts_and_names_its_date_and_a_wrong_key`, and `PageObjectsTest.aSecretThatThePeerCannotOpenNamesItsKey`. The first failed when the Java client recorded no gap, and the other two when the peer named no key.
