# A whiteout follows a hard link to a symbolic link (recheck-files-6, open)

**Found by.** A model tester who tried to break [the mend of whiteouts](whiteout-followed-a-link.md).

**How it showed.** An image has the folders `conf` and `prod`, each with a file `rate`. A second layer deletes `conf`, adds a symbolic link to `prod`, and makes `conf` a hard link to that link, as `ln -P` does. In two runs of two, `prod/rate` was gone and the task succeeded.

**Cause.** By reading, `LayerRepair.isVoid` takes only tar's symbolic links for links. So the whiteout of `conf/rate` is kept, and applied through the link.

**Fix.** None was tried.

**Test.** None yet.
