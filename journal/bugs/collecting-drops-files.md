# Collecting dropped files (field-2, field-5, field-6)

**Found by.** A model tester of everyday work.

**How it showed.** A link was kept without its file. One absolute link cost a task all its files. Globs with brackets or braces kept nothing, in silence.

**Cause.** A set was stored whole or not at all, nobody followed its links, and globs knew only `*` and `?`.

**Fix.** `OutputPacker` leaves out only what it must, also at the quota, and the task then fails with those names. A link brings its target, also through `--input-from JOB:GLOB`, and one by the folder's own path becomes relative. Globs have classes and braces, and also match as plain text, for items such as `a[1]`. A glob that matches nothing is named in the result, and to a user who waits.

**Cost.** A link to a large folder now brings it. A job's wait looks at only one page of its results for such globs.

**Test.** `PackingTest`, `test_all_is_kept_but_what_cannot_be` and `test_a_glob_that_matches_nothing_is_named`.
