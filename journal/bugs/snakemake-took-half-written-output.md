# Under the Snakemake recipe, half-written output passed for finished (connect-3)

**Found by.** A model tester of the clients and connectors.

**How it showed.** A peer died while a rule wrote its file. The second attempt said "Nothing to be done", and the pipeline exited with 0.

**Cause.** Snakemake's job script is not safe to repeat, as only the main Snakemake removes old outputs.

**Fix.** The profile has `--at-most-once`, and leaves retries to Snakemake.

**Test.** `JobSourcesTest.theSnakemakeProfileNeverHasAJobStartedTwice` holds the option in place. No test in the project kills a peer under Snakemake.
