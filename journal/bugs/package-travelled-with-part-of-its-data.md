# A package travelled with a part of its data (caller-12 of 0.9.0)

A model tester of clients found it. A call summed some of its package's data files, and succeeded.

**Cause.** Files beyond the limits stayed behind with no trace.

**Fix.** A folder takes the place of each, with one empty file called `too-large-to-travel`. So a listing has the name, and reading it raises. Refusing the whole package would stop every program that has a large file which its calls never read.

**What is left.** A call that only asks `is_file()` is told no, and skips the file in silence (carry-10). Only the first 1,000 files of a package get such a folder.

**Test.** `test_a_folder_stands_for_a_data_file_that_is_too_large` in `test_local_modules.py`.
