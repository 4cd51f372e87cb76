# A disk is its id

## The problem

0.6.0 told peers apart by incarnation, disk id, address, host name, a hash of the machine and path, a folder's last address, and timeouts. Six places each decided in their own way whether two peers were the same. Nobody recorded whether a folder had been moved, copied or replaced, so each was inferred, and each inference had a case that it got wrong:

| Case | What 0.6.0 did | Shown by |
| --- | --- | --- |
| A new machine gets a moved peer's address and name, and has no machine id | It stood for that disk, and tasks could be lost | `AddressStoriesTest` |
| A standby with a used folder takes a cut-off peer's name | It replaced that member at once. Attempt 2 of a task began 1.3 s after the cut, and attempt 1 ran until 8.3 s | promises-3 |
| A new machine gets a drained peer's address and name | It was born cordoned | ops-3 |
| A cordoned host gets a new disk and a new address | It shed the cordon | `PeerStoriesTest` |
| A second peer repeats an `--advertise` | It took the first one's links | `TlsNetworkTest` |
| Copies run under the pool's key | They took the places of originals that restarted | `RecoveryTest`, `CopiedFolderStoriesTest` |
| All seeds move at once | The guard against copies kept them from the peers that stayed | `RecoveryTest` |

The last two pull against each other. No rule can tell a copy from a moved original, so every guard against one stalled the other.

## What is recorded now

- **A node id**, outside the folder. The folder records the one under which it was last used, and waits under any other. The names are Kafka's, which has a node id, a directory id and an incarnation id for the same three things. "Peer id" already meant the incarnation.
- **The operator's word.** `allot folder moved` and `allot folder refound` are written into the folder, and `allot forget` into the view.
- **Who is at the other end of a link**, from the handshake.

That removed `Originals`, a folder's home address and its keeping away from remembered addresses, the filter on news from copies, admission in pairs, holding an applicant back for its address, the probes' exception for a taken address, and connections "answered by an alias". One class, `Incumbents`, asks in their place.

## Options

None of these was built twice, except where a figure is given. They were weighed on paper.

**Where the node id lives.**

| Option | Why not |
| --- | --- |
| A file next to the folder | The parent often is not writable. It is lost with a replaced volume that holds the folder, which 0.6.0 healed by itself. It travels with a snapshot of that volume, so the copy goes unnoticed. |
| Next to the pool key | That folder is copied from machine to machine on purpose. |
| A random file in the account's state folder, alone | Hosts with one home folder over NFS, and clones of an image, would all have one id, and all but one would be refused. 0.6.0 ran on both. |
| **That file, the machine's ids and the folder's path** | Chosen. Each part can only make two peers differ, and a false difference only asks an operator. |

The standing option is a name, `--node-id`, and not a switch that says "always moved". A switch would make every copy a moved original, and an emptied volume could stand for nothing.

**How a folder is told.** A flag of `allot peer` would be left in `peer.env`, and would then answer for every later copy. A command acts once. It changes one small file atomically, and the view takes its pool id from that file when it is read, so no crash leaves a folder half refounded. The store is not opened: the folder lists the pools that it came from, and the store's mark may name any of those.

**The new pool's id** is a hash of the first pool's id and a name. A plain id that the operator passes from copy to copy could merge folders of different pools, or be the original's.

**Keeping two pools apart.** A refounded view lists the original's incarnations and addresses, and has the same view id, while ballots, beats and shard messages named no pool. Changing the view id would have covered ballots only. So the pool id is in every envelope, for nine bytes a message.

**Telling a restart from a twin.** `moved-disks.md` rejected probing the old address, as a probe could not tell who answered. I first meant to ask for the old incarnation by its id. But an old copy's view names an incarnation that has since restarted, so the copy would hear "not here" from its own original. It asks who is there, and compares disk and node ids.

A peer that has met its twin stays out until it is restarted. If it tried again, it would take its original's place at that one's next restart, which was the known issue.

**Silence.** Waiting for a silent predecessor's removal in every case is the plainest rule. By arithmetic it costs a pool that has moved away from silent addresses about 22 s, where the tests allow 20. So a peer that holds the very disk replaces a suspect, as before. An empty folder waits for the removal.

**A late `forget`** must not hit a disk that came back, wrote, and went again. It bears the epoch in which it was asked, and is dropped if that disk was a member since.

## Links

A link is keyed by incarnation. Messages for "whoever listens there", such as knocks and ballots, go to the peer that was last dialled at that address, or that claims it unopposed. If two claim it, the next message dials. Using only dialled connections for those would have put a second connection, and a handshake, on the path of every election.

The handshake thread writes the incarnation's id, so a probe learns who answered even while the protocol is busy.

Two findings of the design review were in the same code:

- **A refusal was told by Netty's wording.** Confirmed in its bytecode: the error number is only in the text. An error of the local host fails the `connect` call at once, and one from the far end comes later, so the type and the moment now decide.
- **A frame's announced length was allocated at once,** up to 1 GiB on a heap of 2 GiB, on every connection together. The limit cannot be lowered, as folders of data format 3 may hold batches of hundreds of megabytes. Arriving frames now share a third of the heap. One that does not fit is passed over and logged, and the protocol sends it again.

## What went wrong on the way

- An emptied peer that asked who was at its address also fetched that peer's view. It then counted as one that had been removed, and waited for dead witnesses. The same path could have drawn an empty peer into a copy's pool. These calls now carry no epoch, and their answers start no fetch.
- A refounded pool took 12.7 s to form, as the original told each copy to come back in 10 s. It now says 1 s.
- A member that a refounded pool lacks, and that still runs in the original, answers probes. So it stays a suspect for 40 s and not 13. That is left as it is.
- The swarm's new fault copied folders that were empty, and then destroyed the "copy", which had rightly joined as a new peer. It also copied folders between `allot folder moved` and their next start. That window is real: such a folder belongs to whoever starts it first, and the other is refused.
- A peer that repeats an `--advertise` before its rightful owner has joined meets nobody, so both become members. Ballots went to the address and reached only one of them, and a story of five voters stalled with three running. Messages for a shared address now also go to each member by its id, and both statuses name the mistake.
- Seed 7466 stalled with enough disks running. A new peer had been given a vote, and had lost power and moved before it heard of any view. Ballots went to its old address, and its knocks were not taken for a voter's, as they bore no epoch. The code had been so before, and the new faults reached it. A knock now counts by its disk.
- The checker of views required that no two members share an address, which is what was given up.

## Costs

- **The code grew, where it was meant to shrink.** The product has about 830 more lines. About 230 are in links, probes and the two findings, and about 400 in the new commands with their way through the API. The inference that was deleted, some 260 lines, was about paid back by `Incumbents` and the node id. There are fewer rules, but asking and recording take as many lines as guessing did. `Ancestry`, and its guess by clocks about which side was restored, stay for restores that are not refounded and for `allot recover`.
- A folder that moves to another machine or path needs one command, and a container needs `--node-id`.
- Seats that older releases stored have no node id until their disk has joined once. A disk that is lost during the upgrade itself therefore needs `allot forget`. Going by the address there was one of the ways to lose tasks.
- A copy that was made before the upgrade has no node id, so it does not wait. It stays out if it finds its original running.
- A restart makes one more handshake, with itself. If its own address cannot be reached from inside, it waits 3 s.

## Changing a node id

These details held when the manual was shortened for 0.9.0.

By default the node id is made from a random file, `~/.local/state/allot-node-id` (or under `XDG_STATE_HOME`), the machine's own ids, and the folder's path. The folder notes where that file is, so it does not matter how the peer is started later. The id changes if the folder is moved, the file is lost, or the machine is installed anew.

**If a folder moves by design**, as a container's volume does, give its peer `--node-id NAME`, such as the pod's name in a StatefulSet. That name alone is then the node id. Give no two peers the same one, and end a peer before you start its successor. A peer that finds another running with its node id or disk id stays out until it is restarted. To add or change `--node-id` later, treat the folder as moved.

## Membership in detail

These details held when the manual was shortened for 0.9.0.

A **node id** is kept outside the folder, and the folder records the one under which it was last used. Under any other it neither votes nor answers, until an operator says that it has moved, or refounds it. Nor does a stable peer whose files are copies. Refounding changes the pool's id. Every message bears that id, and only a knock, a search for a view and their refusal pass between two pools. An empty folder has no pool id, so it takes a view only from a peer that has answered its knock, or if the view lists its disk, or while it runs `allot init` or `allot recover`. A forced recovery takes in an empty folder only if that is a seed or has knocked.

An address only says where to dial. Two members may have the same one, and a dead one is then removed for its silence like any other. If both run, their statuses say so, and ballots reach each by its own link.

Before a starting peer votes or applies, it calls the address of each member that has its disk id, node id or address (`Incumbents`).

| What it finds | What follows |
| --- | --- |
| A running peer with its disk id or node id | It stays out until it is restarted. |
| Another peer at its own address | It stays out while that lasts. |
| A refusal, itself, or another peer elsewhere | That member has ended. The peer replaces it at once if it has its disk, or an empty folder under its node id. |
| Silence for 3 s | That member may be only cut off. With its disk, the peer replaces it once it is a suspect, or at once if a restarted voter proposes. With an empty folder, the peer waits for its removal. |
