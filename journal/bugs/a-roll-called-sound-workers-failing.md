# A roll called sound workers failing, and other false causes (Q77 and Q78, in part)

A model saw the first on 4,000 real workers. The others were known.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A roll listed up to 32 workers as `failing`, and all came back. | One silence in the minute after a restart holds the roll for another minute, and had the name of a loop of crashes. | The stage is `trial` for the first three minutes, which a single failure cannot outlast. | `BadBuildStoriesTest.aWorkerThatIsSlowOnItsWayBackIsNotCalledFailing` |
| A lane that waited for the file store was said to wait for its share. | Suspended tasks counted as waiting, though a share only slows tasks. | Only waiting ones count, as on the page. | `FileStoriesTest.itsLaneIsNotSaidToWaitForItsShare` |
| `allot restart HOST` failed though the worker came back with another token. | It was sought by its disk, whose id follows from the token. | It is also sought by its host and address. | `StopVerdictTest` |
| `allot why` gave three causes for a suspension, and none was the health check. | The list lacked it. | It has it. | None |

The run on 4,000 workers left no log of why those workers were marked, so the first cause is from reading, and from the story. `allot restart` with another token was not run on real peers.
