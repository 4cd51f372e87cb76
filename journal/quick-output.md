# Quick output

`allot submit --wait` took 28.7 s to pass on 1 GiB that a local pipe moves to the same file in 0.7 to 1.4 s. The target is three times the pipe.

## The roofline

A byte goes from the task's pipe to a ring file, over TLS to the peer that the client called, and over HTTP to the client's file. With nobody reading, the first step takes 0.9 s. Each of the others copies the byte two or three times and may encrypt it, which should take under a second of one core. So the steps cost about 4 s if they take turns, and 1 s if they overlap.

## What each change gained

These are single runs on three new peers, of which the client called one and another ran the task. The machine's load was 30 to 45 on 32 cores, so the client's CPU says more than the time. Each row includes those above it, unless it says otherwise.

| | HTTP: seconds; client's CPU | HTTPS |
| --- | --- | --- |
| Base64 in JSON, 256 KiB a request (on four warmer peers) | 28.7; 15.5 | not run |
| The bytes as the body | 20.9; 3.9 | 45.5; 29.8 |
| The optimising compiler in the client | 16.4; 5.4 | 9.0; 5.8 |
| 1 MiB a request | 5.6; 2.5 | 9.4; 5.2 |
| Three more requests on their way | 4.4; 3.2 | 7.6 and 5.9; 6.5 and 7.5 |

The third row ran second on its pool, so its peers were warmer than those of the rows around it.

**I had guessed that base64 was most of it. It was a quarter.** The rest was 4,096 requests in turn, each of which passed three peers whose code for it was still cold.

**Every earlier figure was taken over loopback HTTP, and real sites use HTTPS.** The command line ran only the quick compiler, which does not use the processor's AES instructions. That held a real user to about 35 MB/s, whatever else was mended.

## The compiler's price

A command that prints ten bytes over HTTPS, as the median of 15 runs in turn:

| | Seconds | CPU | 300 MiB, seconds |
| --- | --- | --- | --- |
| The quick compiler alone | 0.48 | 0.71 | 8.1 |
| Both compilers | 0.51 | 0.99 | 3.2 |
| ... the optimising one barred from all but the cipher, by a file of directives | 0.52 | 0.82 | 2.9 |
| ... or its thresholds raised 40 times for all but the cipher | 0.52 | 0.84 | 3.3 |

I took the last, as it needs no second file. Only `submit --wait` pays for it, and not under make, which starts a JVM for each line. Both compilers gained nothing clear for sending or listing 150,000 tasks, and cost more CPU there.

## Reading ahead safely

A reader's query tells the task's peer that all before its offset may be dropped. A query that is sent early must not say so, and therefore has `ahead`. Sending the early ones as an onlooker would have needed no new parameter. But then nothing would move the reader's place, and an early piece that held the end would let a stopping peer go before the others had been read. The client also takes an early piece only if it is full and in place, so gaps and ends are judged as before.

One long streamed reply would save the requests' cost. I did not build it: the bytes would still pass two protocol loops in pieces, and a reply that can be cut anywhere needs the present calls to resume all the same.

## Listings and `job logs`

`job logs` of 2,000 tasks of 20 KB fell from 9.0 to 3.0 s. It asks for four tasks' output at once, and no longer asks for a stream that the listing had whole. Fetching a listing's next page early gained little that I could see under that load: 150,000 tasks took 4.6 to 5.1 s, against 4.1 to 5.5.

## Where a short command's time goes

I looked for a cheap way from 224 ms to 100, and found none. An installed `allot submit` took 200 ms under the same load. With class loading logged it took 230: 89 ms passed before `main`, most of it in linking the cache's 3,650 classes, then 90 ms went to picocli, and 40 to the first request. The script of a checkout adds its own check of the sources. Halving that needs a cache for each command and a parser that uses no reflection.
