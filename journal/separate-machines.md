# Starts on separate machines, after 0.6.0

## The questions

One machine cannot answer these. With several peers on a core, a peer that waits for the CPU looks like a silent one, and the quick takeover rightly holds back. Nine stable peers and 4,000 workers under load collapsed on four cores, which says nothing of nine machines.

1. On 150 machines in three zones, 2 ms apart: what are the healthy wait, the wait of a job of 200, and the waits after 5% or a zone go silent? We ask it of 150 stable peers, as 0.6.0 was measured, and of nine with 141 workers.
2. Do nine stable peers with cores of their own carry 4,000 real worker-only peers at the brief's load? What are their CPU and links, the healthy wait, and the longest after 5% go silent?

The smallest cluster for both has nine machines of four cores, 141 of two, and one for the clients. For the second question each small machine runs 28 or 29 workers.
