# A stall was free for a task that works on behind a full pipe (K8)

**Mended for the charge, and for the time limit up to 256 MiB of output.** The models that built 0.5.0 knew of it; [stopped peers](../stopped-peers.md) has what they tried.

**How it showed.** Stop a peer with SIGSTOP. One process of a task prints over 64 KiB while another works on. A task that lived 4.1 s counted 75 ms toward its charge and its time limit.

**Cause.** A full pipe is taken to mean that the whole task waits.

**A fix that we undid.** When a pipe filled, the cell's first process read the cgroup's CPU time. What the task computed from then on, divided by its slots, counted as its own time. A model tester of the fixes then ran four processes for 4 s in one slot, on idle cores (recheck-cells-4). That read as the whole stall of 10 s, and the task failed a time limit that it had kept. That is worse than a charge that is too low.

| other option | why not |
| --- | --- |
| Divide by the cores, or by the most processes that it had | It is never too much, but finds a third of the time at best. |
| Charge the whole stall if the task used any CPU | A blocked program with a heartbeat thread would fail its time limit for the peer's fault. |
| Freeze the whole task once its pipe is full | That makes the free time true, by stopping work that could have gone on. |
| Let the first process spill the pipe to a file | [Built later](#spilling). It must share the pipe with the peer, and must keep the bytes in order and hold the task back for a slow reader. |

**The fix that stayed** tells the charge from the time limit. The undone fix failed because one estimate served both, and an estimate that is too high kills a task. The charge is now raised toward the task's CPU time for each slot, by no more than the time that it was held up. The time limit still leaves the whole wait out, so it errs only in the task's favour. A task that had used more cores than it has slots before the stall can pay for a stall in which it did nothing, but never for more than it computed.

We looked again at the last two options, by reading only. Freezing would be exact, but the freezer cuts system calls short, and has made `dd` copy too little and succeed. That would trade a low charge for a wrong result. Spilling needs a lock around each of the peer's reads, or the bytes lose their order. A peer that stops while it holds that lock, or a spill that reaches its bound, leaves the same wait, so none of the present accounting could go.

**Left by that fix.** A process that only sleeps beside a blocked one is not charged for the stall, and the task can outlive its time limit by the stall's length. The kernel does not say whether a sleeper waits for the blocked writer.

**Test.** `TaskRunTest.whatIsComputedBehindAFullPipeInAStallIsChargedButFailsNoTimeLimit`. [A later try](../trying-isolation.md#a-stall-behind-a-full-pipe) measured the bound.

## Spilling

The cell's first process now moves a full pipe's bytes to a nameless file, with `splice`, and goes on doing so every millisecond until the peer has emptied the file (`SpillFile`). The task does not wait, so all its time is its own.

| option | verdict |
| --- | --- |
| Freeze the task | Only reasoned about. A frozen `sleep 9` still ends nine seconds after it began, so it would pass a limit of 6 s as before. |
| Enlarge the pipe | An ordinary user gets 1 MiB, and root's larger pipe is charged to the task's memory. |
| Keep the order with no lock, through a second pipe | Only reasoned about. The last hop to the peer always leaves one read whose place is unknown. |
| A process for each task that relays all output | It needs no lock, but every byte of every task would pay for it. |
| **A lock around each of the peer's reads** | Built. It costs three more system calls for each read, and two descriptors for each cell. |

Two things were not foreseen by the earlier reading. A task can now end with far more unread output than its log's ring holds, so the peer passes the spill on at its reader's pace, for up to two minutes, before it reports the end. And a task that waits for a slow reader must not spill, so the peer keeps the lock meanwhile.

The old accounting stays for a spill that is full, a full disk, and a peer that stalls with the lock. It has the lock only during a read, or while it empties an earlier spill. In those cases the kernel cannot say whether the other processes wait for the writer, so the [guarantees](../../docs/guarantees.md) state them as a limit.

`StoppedPeerTest` has both earlier forms of the expected failure, now with the first one's stall of 4 s. The form with a stall of 2 s had been as strict, since it allowed the same 500 ms, but it had dropped the task that prints only once. Another test reads 72 MB in order while the peer is stopped five times a second. The test of a blocked task now fills the spill first.
