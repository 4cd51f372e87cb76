# A task with deep folders ended one peer after another (tenants-4, tenants-2)

**Found by.** A model tester of the guards between teams.

**How it showed.** A task left 1,900 nested folders under a glob, and its peer ran out of stack. Another was sent 3,000 paths of 1,000 folders each, and its peer ran out of heap. Either task then went to the next peer.

**Cause.** The walk called itself for each folder, and its error reached the handler that ends the process. Unpacking held the whole path of every implied folder. No rule counted depth or implied folders.

**Fix.** `SetLimits` counts both wherever a set is made, admitted or fetched. The walk is the JDK's, which has no recursion, and folders are made from each path's difference to the one before. `FileWaits.look` turns any defect in the work on a task's files into that task's failure.

**Cost.** A set may be 256 folders deep, and have 100,000 folders.

**What else was tried.** The first script passed in our one run of it on the old code, perhaps because compiled frames are smaller. So the test asks for the refusal, and not only for a living peer. An exhausted heap cannot be caught, as the JVM is told to exit at it, so only bounds help there.

**Test.** `test_a_task_with_very_deep_folders_fails_alone`, `FileStoreTest.aSetThatExpandsTooFarIsNotAdmitted` and `TaskInputsTest.anErrorInTheWorkForATaskFailsThatTask`.
