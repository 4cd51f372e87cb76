# Two inputs got one name (files-11, files-19)

**Found by.** A model tester of files.

**How it showed.** Python sent one file in place of another. The jobs `run/a` and `run_a` were mixed in one folder.

**Cause.** Python kept the later of two entries. Nobody compared the folders of jobs.

**Fix.** Both are refused when they are sent. The second is checked at launch too, for tasks that were already waiting.

**Test.** `test_two_files_never_get_one_name`.
