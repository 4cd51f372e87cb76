# Item 008 had the folder 8 (files-10)

**Found by.** A model tester of files.

**How it showed.** A follower that looked in `map/{}/` found nothing.

**Cause.** A result has its item only as a number.

**Fix.** From level 6 the collected set keeps the spelling of `ALLOT_ITEM`, which names the folder if it is the same number.

**Cost.** A script that stripped the zeros must stop that.

**Test.** `test_an_items_folder_keeps_its_leading_zeros`.
