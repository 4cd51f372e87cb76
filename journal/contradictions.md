# Contradictions in the manual of 0.5.0

A model that wrote none of the code listed what the requirements and the manual promise. It found 26 places where the manual contradicts itself, or promises less than the requirements. Each was then checked against today's code and manual.

| Place | Outcome |
| --- | --- |
| Fairness "for any mix" is not kept for every mix, tiny lanes and lanes that come and go are off, and tasks within a sure share can be slowed (1, 4, 15). | **Open.** The promise stands, and the README lists the misses. |
| Service is slot-time, and not finished tasks (2). | A limit. A task that outlasts the ten minutes cannot be credited within them. Both readings are judged wherever an ideal scheduler can meet the stricter. |
| A lane "can always count on" its sure share (3). | A limit. Memory and GPUs cannot be taken back without a kill. The sentence now says so. |
| A command can run twice (5), also after an orderly stop (6). | A limit, as nobody can know whether a silent peer has run it. The README and the guarantees now name the stop, and the drain that avoids it. |
| The budget is minted in rounds, and owners hold it (7, 8). Lost attempts are free (9). | The design, which the [ledger's page](../docs/ledger.md) gives with its reasons. |
| Recovery counts from the removal, which is 45 s on one page and 40 s on another (10). | Both hold. A peer is first suspected, and the 40 s count from then. |
| The promises lapse after a forced recovery or a restore (11). | A limit. Both give up data on the operator's word. |
| A small pool can need `allot recover` after losing one disk (12). | Mended for one disk. For two, [no safe way exists](bugs/half-of-four-made-two-pools.md), and the manual says so. |
| A submission can be `unknown`, and a split can stop shards on the larger side (13). | Limits. A lost reply cannot be told from a lost request, and a write needs three copies. |
| Borrowers are slowed and do not wait. Some tasks with `--after` waited for ever (14). | The first is the design. The second is mended. |
| Slots come back "at once", but took 20 s at 4,000 peers (16). | **Open** at that size, with the figure under [performance](../docs/performance.md). |
| "Never suspended", and "only" three causes of suspension (17). | The texts were wrong. A peer that loses contact must suspend everything, and full disks are a fourth cause. |
| A cap in a split, a job's limit and `max_waiting` (18). | The cap is mended: no more runs than the higher of two caps. The others are stated limits. |
| It is "always" safe to resend (19). | The text was wrong. A key is forgotten with its result. `after` needs a declared size, as nothing else tells a whole job from half of one. |
| Output lies on one disk, and a stalled reader loses some (20). | Stated limits. Each loss now gives an error. |
| Sealing, and revoked or expired tokens (21). | Tokens are mended. Sealing by name is a [limit](bugs/limits-of-isolation.md). |
| What a team's token sees, and which commands need the admin's (22). | The preview and `why` are mended. The page now says that a team sees the peers and the pool's totals. |
| Isolation needs root (23). The reserve needs a file system that writes in place (24). | [Limits](bugs/limits-of-isolation.md). |
| Where the start wait ends, and what RUNNING counts (25). | The API's description was out of date. The wait ends at the start. The page of commands now says that RUNNING leaves out suspended tasks. |
| How long a cancel waits, and `CUDA_VISIBLE_DEVICES` under `--env` (26). | The clients go on waiting after the call's 15 s, so both hold. The page now says that the peer's value wins. |
