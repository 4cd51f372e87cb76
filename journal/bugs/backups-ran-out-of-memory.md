# Large backups could not be saved or restored (steward-4 and steward-10 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** A backup of 620,000 objects was saved, and `allot restore` died of `OutOfMemoryError` on it, even without files. `allot backup` died in the same way once twelve results had 80,000 files each.

**Cause.** Both clients kept every key and digest in memory, and parsed a dozen lists of files side by side, each as a tree.

**Fix.** Keys wait on the disk: in sorted runs in Java (`SortedSpool`), and in a temporary SQLite database in Python. The list of objects is streamed both ways. Only two long lists are in memory at once, and Java reads them as tokens.

An archive's index grows with its entries in both languages' libraries, so one file takes at most a million objects, and the error points to a folder. A format with all objects in one entry would have had no limit, but needed a second reader in each client. Earlier releases did not bound that index, so the commands may now grow to 3 GB of heap.

**Measured.** Three real peers had five million different files of a few bytes, in 250 sets. The store and the backup lay on ext4 in memory. Peers and client shared three cores with other work, and the client had a heap of 128 MB.

| Command | 200,000 objects | 5,000,000 objects |
| --- | --- | --- |
| `backup` to a folder | 29 s, 227 MB resident | 1,325 s, 234 MB |
| `restore --check` | 3 s, 118 MB | 60 s, 220 MB |
| `restore` into an empty store | 100 s, 251 MB | 1,191 s, 251 MB |

The restored store had all the pieces. These runs came before shards were read side by side. Neither Python's client nor a single file was run at a large size.

**Tests.** `SortedSpoolTest`, and the tester's two scripts. `SmallHeapTest.aBackupOfMoreKeysThanTheHeapHoldsIsSavedAndChecked` saves and checks 300,000 keys in a heap of 48 MB. Its backup ran out of memory when the spool kept all in the heap. No test in CI bounds the memory of a restore's puts, or of the Python client.
