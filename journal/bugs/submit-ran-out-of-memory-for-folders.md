# `submit` ran out of memory for many large folders (caller-22 of 0.9.0)

**Open.** A model tester of clients saw it once. Two more runs were stopped before they had ended.

**How it showed.** `submit --array 1-8 --send 'shard{}'`, with 90,000 files in each folder, died of `OutOfMemoryError`.

**Cause, by reading.** `Uploads.store` packs the paths in parallel, and each `Packer` keeps its whole list several times over, in a heap of 256 MB.

No mend was tried, and it has no test.
