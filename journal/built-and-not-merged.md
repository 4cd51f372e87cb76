# Built, and not merged yet

These changes are in the history and not in the tree. To take one up, cherry-pick it and run `formats/rewrite`.

| Change | Commit | What holds it back |
| --- | --- | --- |
| A large job is cancelled in shorter steps, several to a commit | `3f30ce329` | It compiles, and was never tested or timed. |
| The window on claims widens when it costs the rate | `1f9f60dee` | It gained nothing in the simulator, and has no test. See [short turns](short-turns.md). |
| Admissions are paced, and shards open one at a time | `cb1b9fc89` | Neither gained clearly in the simulator. See [surges](surges.md#a-returning-zone). |
| A surge's limit grows by one sure share at a time | `ad745e5c8` | It would hold every burst back in a busy pool. See [surges](surges.md#options). |
