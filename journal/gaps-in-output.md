# Gaps in a task's output

## The problem

A stream's file could not say that some bytes were missing. So after one failed write the log gave up for good, and a run whose file was behind, short or missing [could not be kept](bugs/moment-of-full-disk-ended-keeping.md).

## The design

While its disk fails, a log keeps only the tail, and tries again every 250 ms. It then records the gap behind the file's ring, and writes on. A reader skips the gap as it does the cut middle of a long stream. Several gaps merge into one. A stream with a gap gets no digest, and 0.9.0 takes its file for damaged.

The file in memory through which a kept run's output passes used to be emptied before each read. It now keeps its size and the last 4 KiB, and a hole is punched before those. So the next process always knows the stream's length and its tail, whatever became of the file on disk. One bit of that file's position says that the log was behind.

## Options

These were weighed by reading. Only the choice was built.

| Option | Why not |
| --- | --- |
| Hold the task back while the disk is full | A disk may stay full for days, and the task may need none of it. |
| Keep the unwritten bytes in memory | That needs a bound, and so gaps all the same. |
| Report a lost tail as `output_lost` | An outcome has no such field, and keeping the tail costs no further system call. |
| Find the kept bytes with `SEEK_DATA` | It answers by pages, which may be of 64 KiB or 2 MiB, so zeros would pass for output. |

## What is left

If a run that 0.9.0 kept also loses its file, its length is unknown. Its offsets then go on from 4,096, behind a gap.
