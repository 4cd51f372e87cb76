# Inputs did not act as plain files (field-3, field-7, N11)

**Found by.** A model tester of everyday work. The last was known.

**How it showed.** `gunzip` refused an input for its second link. A mapped input missed a later write. A large input that had changed in the cache reached tasks.

**Cause.** Tasks saw the cache itself, through an overlay of hard links.

**Fix.** Each task gets a copy, and each piece is checked as it is copied. [The decision](../plain-copies-of-inputs.md) has the options and the cost.

**Test.** `test_a_large_input_is_a_plain_file` and `TaskInputsTest.noTaskGetsAFileThatChangedInTheCache`.
