# Keeping cleared GPU peers on standby

Figures are simulated, from one run each. A p99 rests on 30 to 45 tasks, so it is the longest wait. Runs marked * had two shards, which is quicker to simulate.

The sixteenth chosen here was [later cut to a thousandth](trying-the-share-rules.md#spare-gpu-peers).

## The problem

In `real-pools/whole-machine-wait.json` a team sends a whole-machine task every 20 s, and keeps 1.8 machines busy on average. It drained up to twelve machines, cleared its backlog, gave them all back to tasks of ten minutes, and began again. The twin does the same, and waits 222 s. Keeping a peer from one task to the next helps only while a task waits.

## What cannot be had

**The first wait.** A machine is clear once the last of about eight GPU tasks has ended. For this file's lengths, we reckon that a machine clears within 150 s with a chance of 3%. So even to drain all 26 would take about 150 s. The ideal scheduler pools all GPUs, and never has to clear one machine. The file's window holds this first wait, so without eviction no rule can bring its p99 near 23 s.

**Short waits at no cost.** Later tasks queue for the machines that the lane holds. By Erlang's formula, with 3 machines a third of them wait, and with 5 about one in twenty-five. Each spare machine idles 3% of the pool's GPUs. So the target for the wait and the other lanes' 5% cannot both hold on a pool of this size. On a pool twice as large they should, which we did not run.

## What was tried

The lane keeps peers for its mean number of tasks, and for so many times its square root.

| Standby | Preemptible borrowers: median; p99 | Worst other lane, beyond what is excused |
| --- | --- | --- |
| None* | 9.6 s; 80 s | Within 5% |
| 1 root, for every wide GPU shape* | 0 s; 10.7 s | 6.9% short |
| 1.7 roots, the same* | 0 s; 10.7 s | 14.4% |
| 1 root, for shapes that take most of a peer* | 0 s; 10.7 s | 6.6%, with 98.3% of slots busy |
| That, with the kept peers counted as demand* | 0 s; 10.7 s | 11.8%, with 99.6% busy |
| That, with at most a sixteenth of the peers spare (chosen) | 0 s; 12.3 s | 6.8%, with 99.3% busy |

The second row also let a lane of one-GPU tasks keep six machines, which was a mistake.

Without eviction, the chosen rule gives these waits:

| Window | Median | p99 |
| --- | --- | --- |
| The file's, with the first wait | 95 s | 294 s. Earlier builds had 190 to 260 s, and other variants of the rule 211 to 235 s. The first machine happens to clear after 210 s. |
| 900 to 1,500 s of a longer run | 0 s | 44 s. Two GPU lanes are 5 to 6% short. |

The twin, which has no standby, has a median of 155 s and a p99 of 251 s in that later window, and its wide lane is 60% short. With preemptible borrowers it has 6.7 s and 52 s, and every lane is within 5%.

## Why this one

It trades a lane that waits minutes again and again for others that are up to 7% short. That misses promise 4 narrowly on this file, and with preemptible borrowers one run without standby kept the 5%. We chose it because the team that waits asks for a seventh of its sure share, while the others only borrow those machines.

Only devices stand by. Tasks that can be slowed use the slots, so a shape that takes over 90% of a peer's memory gets no standby. An earlier try, which [held any cleared peer](winning-on-shares.md#what-lost), idled slots. A batch that came all at once gets none either.

A lane whose tasks use those slots can be slowed when the wide task comes, though it has by then fallen within its sure share. That happened without standby too.
