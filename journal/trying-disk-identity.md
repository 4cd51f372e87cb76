# Trying to break disk identity

A model that wrote none of [disk identity](disk-identity.md) tried it on real peers. Each had its own host name and machine id, in a network namespace. The machine's load was 80 to 190 on 32 cores, so the times mean little and the counts of tasks are small.

## What broke

### An emptied peer joined a pool of refounded copies

A backup of three peers was refounded and started beside its live pool, as the manual allows. One live peer had just been emptied, and the other two were paused. The emptied peer joined the copies, and stayed with them after the two woke. Clients that asked it for accepted tasks got 404, and any task that it accepted would have gone to the pool that was only being tried out.

The pool's id in each message does not help, as an empty folder has none. The copies call the addresses in their stored view, and there were three ways in.

| Way | Mend |
| --- | --- |
| A ballot bears an epoch, so the empty peer fetched the caller's view and took it. | It takes a view only from a peer that has answered its knock, or if the view lists its disk, or for an operator's `init` or `recover`. |
| The copies knock there, and the empty peer noted them as restarted voters and knocked back. | A peer with no pool knocks only at its seeds, or where it was beckoned or referred. |
| A forced recovery took in whoever answered at a voter's old address. This one was found by reading. | It takes in an empty folder only if that is a seed or has knocked. |

The first try took only views that list the disk. That failed 5 of 178 membership tests. In four, emptied peers had no view, so their status did not name `allot recover`. In the fifth a peer took over 2 s to join, probably because a refused view held up the next fetch for that long, which it no longer does. A rule by node id cannot work, since the copies' view lists the originals' node ids. With the first and third mends alone, all three cases of the story still failed, which showed the second way.

The cost is that an emptied voter whose `--join` leads nowhere is no longer found by luck. The manual already asks for a `--join` that leads to a running peer.

After the mend, fault seeds 1 to 1,000 passed. The real run kept the pools apart, with 42 tasks checked in the copy and 90 in the original.

### Another home folder stopped a whole pool

The node id's file was found through `HOME` or `XDG_STATE_HOME` at every start. With another value, as between a unit, `sudo` and a shell, all three peers waited to be told that they had moved. With a state folder that could not be made, all three exited.

The data folder now notes the file's path, and `allot folder` clears that note. Both cases then came back with no command. A symbolic link was not used, as a backup that follows links would carry the id along. A fixed path under `/var/lib` would serve only root. The first start still needs a writable state folder or `--node-id`, and a lost file still needs `allot folder moved`.

### `allot down` left peers running

A local pool's folder was renamed while it ran. `allot down` said that it had stopped the pool, and four of five peers ran on. They had made their old paths again, so they passed for the peers of a copy's original. The old path must now hold a pid file to count as one.

## What held

Two storms ran on five peers with ext4 images, so that power cuts dropped unsynced writes. Every call and answer was recorded and checked.

| Storm | Faults | Calls | Tasks | Lost after being accepted, or with two results |
| --- | --- | --- | --- | --- |
| Before the mends: moved, swapped, rotated and handed-on addresses, a moved folder, old and empty disks, power cuts, a split and a pause | 12 | 4,865 | 2,289 | 0 |
| After the first two: empty disks, new machine ids, swapped and handed-on addresses, power cuts with a wiped disk, and four times `forget` as the disk returned | 16 | 10,048 | 6,326 | 0 |

In the first, the pool was twice still copying shards after 45 s, and one task of 0.08 s was charged 2.1 s. The load may explain both, but neither was traced. The second had neither.

| Story | Tasks checked | Outcome |
| --- | --- | --- |
| Two peers with one `--advertise` start together, beside one that nobody can dial. Two voters are killed, then all restart. | 66 | The pool kept accepting tasks. The peer that nobody can dial is suspected again and again. |
| No peer can dial its own address. Restarts, a wipe and swapped addresses follow. | 71 | It healed. An emptied peer took 15 to 27 s, as it waits for its old self to be removed. |
| A copy with its original's `--node-id` starts while that is paused. Later both start at once. | 72 | One ran each time, and the other said why it stayed out. |
| Three disks of six are forgotten, and then return. | 32 and 27 | In the run that looked, 12 of 64 shards stayed shut until then. |
| Three copies of five are restored on new machines by the manual's steps, while the other two folders run. | 42 | All were there, and the two were turned away. |
| A busy pool of 0.6.0 is killed, and started on the new code at new addresses. Then a disk is wiped in a full stop. | 16 | It healed, and a cordon followed its peer. |
| After such an upgrade, all peers have one node id. | 22 | The pool waits and says why. Names of their own and `allot folder moved` brought it back. |
| New host names, a relative and linked `--data`, and the steps for a moved folder. | 18 | As the manual says. |
| A killed local pool's folder is moved, and `allot up` is run on it. | 1 | It came back. |

A first run of the restore reported 8 of 8 tasks missing. Its script checked the tasks sent after the backup if none had been accepted before it, and probably did so then. The run in the table waited for 40 tasks before the backup. It needed no `forget`, which the first did, so `forget` after a restore has a check of its tasks only in the simulator.

## Not tried

The systemd unit was read and not run. It runs as root with no limit on home folders, so the file lies under `/root/.local/state`. Neither a real reboot nor a home folder on NFS was tried, though all the peers shared one state folder.

## The replaced tests

They were read against the ones that they replaced. One had become weaker: a meeting in `CopiedFolderStoriesTest` ignored the answer to its forced recovery, and checks it again. Three ask less because the design changed: members may share an address, a copy must be restarted to succeed its original, and a damaged folder of format 3 needs `allot forget`.
