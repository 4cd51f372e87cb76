# One team's failing commands halt a roll of sound workers (rolls-1 after 0.9.0)

**Open, and new since 0.9.0.** A model tester of the operator's tools found it on real peers, in two runs of two. It came with [the halt for a build whose commands fail](roll-went-on-past-a-bad-build.md), in def32307f.

**How it shows.** Just after a worker is back, a lane whose last job worked sends an array that fails on every machine. The roll stands for ten minutes after the last failure, so a failing command from cron keeps it halted. `allot stops` says only `trial`. By the manual, `allot stops cancel HOST` goes on without that worker.

**Cause.** `TrackRecords.granted` says that a lane works until its first failure has come back, however old its success. A worker of six slots or more then fails enough such commands, and `Sickness` never takes that back. The earlier story's lane had never worked, and its workers have one slot.

**What a mend needs.** Count a lane against a worker only if it is said to work after it has failed there, and drop its failures once it is said to fail anywhere. This was not tried, for lack of time.

**Test.** `BadBuildStoriesTest.norDoesOneWhoseLastJobWorked` is expected to fail.
