# A package travelled with a part of its data (caller-12 of 0.9.0)

A model tester of clients found it. A call summed some of its package's data files, and succeeded.

**Cause.** Files beyond the limits stayed behind with no trace.

**Fix.** A list of their names goes with the modules. The peer makes each a link to a file of `/proc` that nobody can open for reading. So a listing has the name, `is_file()` agrees, and reading raises, also in a child process. Refusing the whole package would stop every program that has a large file which its calls never read.

**What failed.** A folder first stood for each, which `is_file()` skipped in silence (carry-10). A file with no permissions came next, but a task of root's local pool can read that.

**What is left.** The stand-in's size is 0, and only the first 1,000 files of a package get one.

**Tests.** `test_a_large_data_file_of_a_package_is_a_file` in `test_silent_differences.py`, and `test_local_modules.py`.
