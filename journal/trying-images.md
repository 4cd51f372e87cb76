# Trying to break images

A model that had written none of [images](images.md) tried them on real root peers, with Debian's registry on loopback and layouts made by hand. The peers shared three cores of a machine at a load of 70 to 105.

## A job and a moved tag

A tag was resolved for each request, and its digest became part of the task's identity. The author knew that a large job could straddle a move. But `/v1/conflicts` resolved nothing, so **resending a job was a conflict even if its tag had not moved**, and an interrupted job could not be resumed.

| Option | Verdict |
| --- | --- |
| Clients resolve a tag once | Not built. Each client would need it, and a resumed command would not know what the first had got. |
| Peers remember their answers | Not built. A client moves between peers, and peers restart. |
| A row of the job holds the digest | Not built. It would also settle two senders that begin at once, but needs a new stored row and call. |
| **A task notes its digest, and later requests look it up** | Built, as `ImagePin`. Tags already outlive a task's request, and a listing can filter by them. |

A task's identity now leaves out a digest that the pool chose. If the search finds nothing while a shard is silent, the request waits, as that shard may know the answer. The other price is that a reused job name keeps its old image.

The scenario `moved-tag` broke eight expectations before, and passes now. A generator also sent 40,000 tasks while the tag moved five times. All got one digest, in 6.7 s, and a resend gave 40,000 duplicates in 4.8 s. An image that was new to that job took 1.2 s, as the search then reads every task.

## One lane could harm a peer

**A huge configuration.** skopeo prints `<` as six characters, so a variable of 2 MB passed the 8 MiB that the peer reads. The cut JSON counted as the peer's fault, on each of three attempts. It now fails the task once.

**A full disk.** Each image had to fit the cache, but pulls together had no bound. Three peers shared a disk of 1,500 MiB, and a lane sent ten images of 200 MiB at once.

| | The stores | Epochs | Tasks that succeeded |
| --- | --- | --- | --- |
| Before | Full, down to 2 MiB, and shards moved | 36 | 8 |
| Pulls stop at twice the store's margin | Logged no shortage | 2 | 4 |

So the lane pays with more failures, and the other lanes keep their store. A task fails if the images in use exceed the cache. Otherwise the disk lacks what its operator promised, so the peer is set aside, which still happened three times for 1 or 2 s. Letting pulls wait for room would save those tasks, and was not built.

**Names that read as an outage.** A missing `status-500`, or the tag `EOF`, matched the words for a registry that is down. The pattern now needs a space before them.

## What held

- Mounts of `/`, a hidden folder, the pool's folder and links under `/proc` showed nothing hidden. Nor did a link in a layer, a blob that is a link, or a digest with `..`.
- The image stayed read-only, also through a mount of `/` and from a new user namespace. Set-user-id bits and device files were gone.
- Images ran whose `/proc`, `/dev`, `/sys`, `/tmp`, `/etc`, `/var` or `/run` is a link to `/`. So did odd names and modes, and 32 mounts with long paths.
- A registry with TLS worked by `/etc/containers/certs.d`. An unknown certificate was refused, and a plain HTTP server that an image's name pointed to got no request. A name could not give a peer's path.
- An index of two architectures gave the right one, in OCI's and Docker's form, and as a layout.
- Memory limits, the warning signal, SIGTERM and a GPU's variable worked. Six tasks in an image were slowed to 0.1 for another lane.
- After `kill -9` of a peer that was unpacking, its umoci died too, and the second attempt saw all 12,000 files.
- With a retention of a minute, an unused layout expired after 63 s, and that of a held task stayed and ran.

A layout's configuration can have `urls`, and skopeo then called our plain HTTP server on loopback. A network namespace for skopeo would stop that, but some hosts forbid those, and a task has the peer's network anyway. It is a known issue.

Real GPUs, ARM64, token services and an ordinary user's peers were not tried.

## The black box

`commands`, `teams-apart` and `surroundings` passed. `endings` failed while we ran three pools on the three cores: a task was suspended for 0.4 s before any fault, and one with a limit of 1 s and a grace of 2 s ran for 5.2 s. Run once more with the same seed and fewer neighbours, it passed. We did not trace the two failures further.
