# Each task gets a plain copy of its inputs

## The problem

A root peer showed its cache to tasks through an overlay, so that a start took no longer for large inputs. Three wrong answers came of that. `gunzip` refused a file that had a second link. A task that had mapped a file did not see its own later write. And a large input that had changed in the cache reached tasks until the next check.

## Options

| Option | Mends | Leaves |
| --- | --- | --- |
| An overlay whose trees own their files | The link count | The mapping, which is how overlays work, and the changed cache. |
| That, with a comparison of sizes and times before each start | Also changes by root | The mapping, and a bad disk. It takes a call for each file. |
| A copy up to a much larger size | All three, for small inputs | A trial passes, and the real run is wrong. That is how the bugs were missed. |
| A checked copy at any size | All three | A slower start, and more disk. |

Only the last was built, as each of the others keeps a silent wrong answer. The cache now holds pieces, which may go at any time. The trees, their leases, the layers and the background check are gone, and an input may be larger than the cache.

## What it costs

These are median milliseconds from submit to result, for `true` with cached inputs. Four peers and the client shared four cores of a heavily loaded virtual machine. Each column is one run.

| Inputs | Tasks | Overlay | Copy |
| --- | --- | --- | --- |
| None | 60 | 157 | 93 |
| 1 file | 60 | 79 | 67 |
| 100 files of 2 KB | 60 | 98 | 100 |
| 10,000 files of 10 KB | 7 | 47 | 2,137 |
| 1 file of 512 MiB | 5 | 63 | 1,373 |

The first three rows differ by less than the noise of a pool that is warming up. The last two miss the earlier target of 5 ms by far. Tasks on one peer no longer share disk space or the page cache for one input.

300 tasks that were each sent 25,000 empty files, and collected them, took 869 s on those cores. Three quarters of one peer's time was in the kernel, and every sampled thread was creating a file. That disk is ext4 with no journal, which may be slow to reuse inodes.

Cloning from the cache would make large files nearly free on XFS and Btrfs, but for the hash. It was not tried.
