# Item 008 had the folder 8 (files-10)

**Found by.** A model tester of files.

**How it showed.** A follower that looked in `map/{}/` found nothing.

**Cause.** A result has its item only as a number.

**Fix.** From level 6 the collected set keeps the spelling of `ALLOT_ITEM`, which names the folder if it is the same number.

**Cost.** A script that stripped the zeros must stop that.

**Test.** `test_an_items_folder_keeps_its_leading_zeros`.

## A job across the upgrade's finish had both spellings (steward-2)

A model tester of the operator's tools got `7 8 9 010 011 012` for one job, so `cat map/*/part` succeeded in a wrong order. Items that end at level 5 cannot record their zeros.

**Fix.** Such an item gets as many digits as the padded items of its job have, in a follower's folder and in both clients. My first version also counted a line of `--each-line` such as `02139`, which names no folder, and so padded its neighbours (last-store-3). Both tests now have such a line, and the one in Java failed before.

**What stays.** If no padded item is among those that are fetched, nothing tells of the zeros, and the folders are named as 0.7.0 named them. So a follower by `--after-each` finds such an item under `7`, and fails if it looks under `007`, as it did on 0.7.0. Going by the follower's own item would break those that were written for 0.7.0, so there is no test, and the find's script still fails in that half. Its other half held three times on real peers.

**Tests.** `TaskInputsTest.anItemFromLevel5GetsTheZerosThatItsJobsOthersHave` failed before. `test_files.py` has the same case for Python.
