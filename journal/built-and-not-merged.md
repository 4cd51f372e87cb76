# Built, and not merged yet

These changes are in the history and not in the tree. To take one up, cherry-pick it and run `formats/rewrite`.

| Change | Commit | What holds it back |
| --- | --- | --- |
| A large job is cancelled in shorter steps, several to a commit | `3f30ce329` | It compiles, and was never tested or timed. |
