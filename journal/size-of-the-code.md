# The size of the code

**Problem.** 0.8.0 had 161,492 lines of main Java, and 0.9.0 was to stay within a tenth of that, at about 177,600. It reached 198,098. We looked for all that could go with no change of behaviour, and found 1,286 lines. **The target is missed by about 19,000.**

## Where the new lines went

| Part | 0.8.0 | Added | Mostly for |
| --- | --- | --- | --- |
| `allot-exec` | 15,979 | 7,312 | Steps (1,628), cells (1,128), runs (1,004), runs that outlive their peer (855), entering a task (753) |
| `allot-shard` | 18,314 | 4,924 | Parked claims and gangs (1,325), job records (798), queues (761) |
| `allot-node` | 11,505 | 4,184 | The desk (1,136), routes (709), streams (649) |
| `allot-scheduler` | 12,665 | 3,053 | The worker (1,765) and the decider (927) |
| `allot-model`, `allot-api` | 15,145 | 3,447 | The records and messages of all that |
| `allot-cli`, `allot-client`, `allot-slurm` | 22,316 | 5,274 | New calls and commands, `srun`, the resident JVM (841) |
| `allot-gateway`, `allot-peer`, `allot-dispatch` | 19,747 | 3,232 | New calls, join tokens |
| `allot-filestore`, `allot-files` | 6,448 | 1,206 | Long output, files in backups |
| `allot-membership`, `allot-replication` | 14,050 | 1,089 | Slow and absent peers |
| The simulator, judge and benchmark | 25,323 | 2,885 | Trials and checks of the new features |

The lines are features, and not waste. Of the 198,098, 18,062 were imports and 22,230 were blank.

## What went

| Change | Lines | Cost |
| --- | --- | --- |
| Generated builders replace `TaskRequest`'s own, and the copies in 17 other records | 1,058 | One library at compile time, and none at run time. A clean build took 66.7 s of CPU against 63.8, and a strict one of the first two modules 49.6 against 46.8, once each. |
| `PeerApi` calls the gateway's parts, where `Gateway` only passed a call on. Eight methods that nothing called are gone, and `Route` has one factory. | 228 | Those parts are public fields. |

**Which processor.** RecordBuilder was the first thought, and was only read. It writes a class of its own name, so a program that names `TaskRequest.Builder` would no longer compile. Immutables lets a nested class extend what it writes. A program compiled against 0.8.0's jars ran unchanged on the new ones. The style in `Built` turns off its copies of collections and its checks, so the constructor sees just what it saw before. The price is that NullAway no longer sees a component that a *new* builder leaves unset, so start from a copy.

Three things failed on the way:

- With a private constructor in the nested class, Immutables ignores that class and makes its own final.
- Naming `javax.annotation.processing.Generated` in the style broke `ArchitectureTest`. The generated `@SuppressWarnings("all")` is enough for Error Prone and NullAway.
- `formats/next_release.py` patched the text of the builder. It now only adds the component.

A planted bug recompiles `Claim`, so `allot-sim`'s tests have the annotations on their path.

**Checked.** Five seeds, one of them with gangs, print the same 389,000 lines of events and messages before and after, once the identity hashes of arrays are masked. After the builders, 30 more seeds gave the same totals, with 12,514,788 events. In two turns on a crowded machine, eight seeds took 221 and 223 s of CPU against 170 and 194 before. That looks like noise: a profile has the builders in about 10 of 3,266 samples, and side by side the new code was no slower. It was not timed on a quiet machine.

## What we looked for and did not find

- **Dead code.** A search of the bytecode listed every method and field that main code never reads. Nearly all are used by Jackson, Netty, picocli or the codec, keep a place in a stored format, or are the Java client's public calls. About 25 short constructors and getters serve only tests. Moving them there would change only the count.
- **Logic written twice.** Of 269 new pairs of places in the tree that share six lines, 227 are alike only in shape. In main Java, the longest exact ones were the copies of records. Comparing whole methods found 35 pairs, mostly tables of options. Only `Route`'s four factories were worth merging.
- **Level 5 on the wire** had [gone already](leaving-a-level-behind.md). What is left keeps a tag's place, or replays a stored decree.
- **Switches that lost.** A search for properties and constant flags found none.

## What could go next

| What | Lines, estimated | Price |
| --- | --- | --- |
| The comparisons with level 7, over 50, and the other side of each, such as `ShellStep` | 600 to 1,000 | None, once level 8 opens |
| Readers of data formats 1 to 4: `shard.upgrade`, `RecordImport`, `FlatRequest`, `FlatResult`, `JobNotes`, `StoredInputs`, `OldFollowers` | 930, and scattered defaults | Old pools and backups would have to pass through an earlier release. We promise that they open. |
| `UnsignedReruns` | 96 | It guards rights: the command line of 0.5.0 could rerun another's command as the caller. That client would have to be refused first. |
| The judge's old rules (`JudgeRules.OLD`) | Under 100 | `Judge.judge` still uses them by default, so tests would judge differently. |
| `TeamApi`'s calls that only the admin may make, by a default that refuses | 100 | The compiler would no longer ask who may make a new call. |
| Generated constructors, for 1,959 plain assignments and their parameters | 3,000 | Only Lombok does that, by rewriting the compiler's trees. Not tried. |

Together these come to under a third of the excess. Meeting the target means giving up features, such as steps, entering a task, gangs or the resident JVM. The simulator, judge and benchmark are 28,200 of the lines, and `allot sim`, `swarm` and `bench` ship them.
