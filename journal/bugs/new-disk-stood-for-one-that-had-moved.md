# A new disk stood for one that had only moved (swarm-3972, swarm-4910, swarm-14626)

**Found by.** The fault swarm, in seed 3972 soon after it had learnt to deal out addresses, and in two more of 20,000 after the first mend.

**How it showed.** In seed 3972, a pool of three had one disk rolled back to before its first write. All three came back at new addresses, and three new peers joined at the old ones. The two good peers were members, and crashed before the shard had opened. It then opened from the old disk and the new ones, and lost all that it had committed.

In the other two, a batch was on three disks, of which one was then damaged and one rolled back. The third lost power and came back at another address, and a new machine joined at its old address first. The shard opened without the batch.

**Cause.** The mend of disks-1 lets a new disk stand for the lost one at its address. It did so even if the view had since listed that disk elsewhere, and even if the new disk was in another machine.

**Fix.** A seat follows its disk to each address, host name and location under which it is a member, and forgets any replacement as it does. A new disk stands for it only if all three match.

The location is a keyed hash of `/etc/machine-id`, the firmware's UUID and the folder's real path (`FolderLocation`). An id that is missing or unreadable counts as empty. So it only adds a condition, and no host is less safe for it. The UUID tells apart the clones of an image that has a machine id baked in, if the peer runs as root. The path tells apart the peers of one host.

The first mend went by the host name alone. That was wrong where hosts are named after their addresses, as in clouds, and where peers of one host swap ports.

| Other option | Why not |
| --- | --- |
| No disk ever stands for another | Every emptied disk in a power cut would need an operator. |
| A replacement counts only if the rest is safe even though the disk still exists | It is the same as the first. A batch may be on the unheard disk and on two that were rolled back, and a heard disk cannot show that it was not. So no set would ever be sealed by a replacement. |
| Wait a while for the moved disk | A promise would rest on a clock. |
| Let another host count if three disks of four are intact | It is safe with one old disk but not with two, and needs a second kind of replacement. |
| The firmware's UUID alone, which outlasts a new installation | Containers share it, and some boards all have the same. |
| A host with no id replaces nothing | Containers with fixed names are safe, and would need an operator. |

**Cost.** If a machine is lost or installed anew while its shards' other replicas restart, those shards wait for `allot recover --all-shards`. So they do if the new folder has another path, and in containers that get a new host name or machine id at each start. A member and a seat each store 8 bytes more.

**Limits.**

- An empty folder in a disk's very place is taken as the operator's word that the disk is lost. A volume that was taken away or failed to mount then counts as one of the three disks whose loss can lose a task.
- Machines that share their ids or have none, use one path, and are named after their addresses still look alike. `AddressStoriesTest.orHaveNeitherIdsNorNamesOfTheirOwn` is the expected failure.
- A seat that 0.5.0 stored has no name or location until its disk has joined once, and goes by its address.

**Tests.** `ReplicaSetTest`, `FolderLocationTest`, `AddressStoriesTest`, and the seeds in `SwarmTest`. `evenIfHostsAreNamedAfterTheirAddresses` was an expected failure until the location was added. The swarm names hosts after their addresses again. Seed 4910 then fails without the location. Seed 14626 passes either way, as other mends have changed its course. The SPIN model needed no new rule, as it knows only a new disk in the same place and one elsewhere. It holds with both rules, and with either left out (`KEEP_REPLACEMENT`, `ANY_HOST`) one lost disk is enough to lose a batch.
