# `job get` wrote through a link that was named as a lane (files-12)

**Found by.** A model tester of files.

**How it showed.** For a job in two lanes, a link in the target folder led the command to replace a file outside it.

**Cause.** The lane was added to the folder, and links were looked for only below that.

**Fix.** The lane is part of each entry's path, so the one check sees it. Python fetches one lane at a time, and already checked every folder that it adds.

**Test.** `test_job_get_writes_through_no_link_that_is_named_as_a_lane`.
