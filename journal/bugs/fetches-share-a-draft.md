# Two fetches into one folder left a file with holes (files-4)

**Found by.** A model tester of files.

**How it showed.** `job get` exited with 0, and 96 of its file's 200 MiB were zeros.

**Cause.** A draft had a fixed name, so the second command replaced the one that the first was writing to.

**Fix.** Both clients name drafts at random, and put links in place by a rename too. They remove drafts that are a day old.

**Test.** `PackingTest.twoRunsIntoOneFolderDoNotShareADraft` and `test_two_fetches_into_one_folder_both_give_whole_files`.
