# Kept output was out of reach once its peer had a new address

Id: operator-14. A model tester of the operator's tools found it.

**How it showed.** After a pool was started on its folders at other addresses, `allot logs` gave the last 4 KiB of 588,895 bytes. The file was still there.

**Cause.** A task records only the id of the peer's life that ran it. 23 bits of an id are a hash by which a later life is known, and that hash was of the address.

**Fix.** It is now of the address that the peer had when it first used its `tasks` folder, which `tasks/first-address` keeps. Ids that earlier releases drew therefore still match,
with no code for them. A new peer may begin at an address that another has left, so the reader asks every member that matches, in turn.

| other option | why not |
| --- | --- |
| A hash of the disk's id | That id belongs to `state/`, which can be lost or made anew while the output stays. Old ids would need a second rule. |
| Both hashes in the id | Too few random bits would be left to tell one peer's lives apart. |
| Ask every peer | 4,000 calls for each piece of output that is really gone. |

**Left.** If the address changes in the very start that upgrades from 0.5.0, the folder has no record of the old one. Writing it to that file by hand mends it.

**Tests.** `CommandTest.theOutputOfASuccessThatIsNoResultOutlastsARestartAtAnotherAddress` and `OutputStoriesTest.outputIsFoundAtAnotherAddressThoughANewPeerHasTheOldOne`.
