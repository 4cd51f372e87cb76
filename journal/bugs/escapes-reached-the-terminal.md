# Escape sequences in a job's name reached the terminal

**Found by.** A model tester of running commands, beside its finds.

**How it showed.** `job rerun` printed the new job's name raw, and `--json` left U+009B and U+202E raw.

**Cause.** The name was printed without `Text.printable`, and JSON need escape only the first 32 control characters.

**Fix.** Both go through `Text.printable`, whose spelling is also JSON's. A script that takes such a name from the output of `submit` gets it spelt out.

**Test.** `EscapesTest`.
