# Running a task in an image

**Problem.** Rented machines lack a team's software, and unpacking a conda environment cost 5.5 s in every task. An image must add at most 10 ms to a start, and change nothing about identity, limits or signals.

## Entering the image

| Option | Start | Verdict |
| --- | --- | --- |
| Apptainer | 77 ms or more | Too slow. |
| runc | 30 ms | Too slow, and it wants to own the cgroups and namespaces that a cell already has. |
| bubblewrap inside the cell | 6 ms | It stays as the command's parent, so signals for the main process would go to it. It also needs user namespaces, which Ubuntu restricts. |
| **The task's own process changes its root** | Below | Built, as `ImageRoot`. |

The first three figures are from an earlier survey, and those options were not built. A design review had advised against writing this as a list of system calls, as the supervisor's jumps are hard to read. This list has no loop, and only two kinds of branch.

The process takes a mount namespace of its own, so nothing has to be unmounted afterwards. That namespace follows the cell's, so a path that becomes a secret later is covered inside a running task's `--mount` too. A cell serves one image, which it mounts before it covers the peer's data. That is what lets an ordinary user's peer run images.

Three hazards shaped the order of the calls. All were found by reasoning.

- Making a mount point as root, through an earlier mount or an image's link, would make folders on the host. So root makes them while nothing else is mounted, and later only the task's account does.
- Binding a source as root would pass through folders that are closed to the task. So the source is opened under the task's ids, and the descriptor is cloned.
- Detaching the old root takes its covers apart. A descriptor left open into it could be named by `--cwd /proc/self/fd/N`. So each is closed at once.

The image is read-only, with a tmpfs above it for mount points alone. A writable one would need an upper folder on disk for each task, and a lane's account could write almost nowhere in it anyway.

## The cached start

Three new peers shared three cores, while other programs kept the machine at a load near 80. The image had Debian from debootstrap, Python and DuckDB: 159 MB packed and 443 MB unpacked. A client ran `date` 150 times in each way, in turn. The start is the time from its request to the date that was printed.

| Medians of four rounds, ms | Start | Until the result |
| --- | --- | --- |
| No image | 12.6, 11.3, 10.7, 8.7 | 21.3, 20.0, 19.2, 15.2 |
| Image | 20.4, 18.0, 18.5, 14.5 | 32.7, 30.1, 30.2, 24.2 |
| Image and three mounts | 21.2, 19.4, 19.1, 15.4 | 33.5, 31.6, 29.9, 24.7 |

So an image adds 5.8 to 7.8 ms to the median start, and 7 to 13 ms to the 90th percentile. **A flood of `/bin/true` runs at half the rate or less:** 226 and 231 a second, against 430 and 585. The first task took 10 s, for copying and unpacking.

We guessed that such cells were not being reused, but they were. In a profile of that flood, the largest call was `pivot_root`, which visits every thread of the host, at 6% of the cores. Making the task's `/tmp` on disk took 5%, and unsharing, mounting and unmounting about 2% each. A cell that kept the finished root for the next task with the same mounts would save most of that.

## Pulling

skopeo speaks to registries, and umoci unpacks layers. Together they cover token services, mirrors, signatures, Docker's manifests, whiteouts and links that try to leave the root, none of which is particular to allot. They run with one capability at most, and with no `HOME`, lest skopeo find the operator's own logins. The price is that skopeo tells an outage from a refusal only in words.

Layers are not shared between images, and the cache does not outlive a restart. Both would save pulls, and are the next things to build.

## Who may use an image

The cache is keyed by repository and digest. A key of the digest alone would let a lane serve a private manifest from a registry of its own, and be given the cached files. Each set of credentials is checked once against the registry, on the peer that runs the task. So a request with a digest needs no registry when it is sent.

A local layout could have been a path that peers read. But a root peer would then read files for a lane that could not, and the path would need a shared disk. As a set in the file store it has a digest, a lane and an expiry for free.

A failed task's sealed variables open only for the same work. That left out `send`, so anyone with the lane's token could have rerun the command with another script, and printed them. Files, the image and the mounts now count as the work.

## Preferring peers that have it

The image's name stands in for `near`, so its tasks start from one point of the ring, and the peers there come to have it. Listing each peer's images in the view would be exact, but would cost a round of consensus for every pull. Twelve tasks of one image still spread over three peers of four slots.

## Checks

`images` passed on five peers with Debian's registry and a password. `map-reduce-in-an-image` gave every total right, with three workers destroyed and four tasks run again. The first was run twice, and the second once. An ordinary user's pool and the `Executor` were tried by hand. [A later trial](trying-images.md) covers more.

## Edge cases of tags, pulls and the cache

These details held when the manual was shortened for 0.9.0.

| `--image` | Meaning |
| --- | --- |
| `oci:DIR[:TAG]` | An OCI layout on your machine, as `skopeo copy` writes it. It travels through the file store, like a folder that you send. It must hold all its blobs, as no URL in it is fetched. |

A job keeps the digest that its first tasks got, for as long as the pool keeps the job. A lane that joins it gets the same, if its request also names a lane that has one. So **use a new job name to get a tag's new image**. A task that is sent again after the tag has moved is a duplicate, and does not run again.

Give a digest yourself if several jobs must agree, if one has over 16 tags, which is refused, or if you do not trust your lane's other senders. A digest also saves a call to the registry, which helps if you send many tasks one by one.

- The image is read-only. Any account can read all of its files, and set-user-id bits and device files have no effect.
- `/tmp` and `/var/tmp` are one empty folder, which counts as scratch space.
- `/proc`, `/sys`, `/dev`, `/etc/hosts` and `/etc/resolv.conf` are those of any other task. Its account is added to `/etc/passwd` and `/etc/group`.

`--mount SRC:DST` shows a file or folder of the peer at `DST`, and `SRC:DST:ro` makes it read-only. A task takes up to 32. `SRC` is opened with the task's own rights, and hidden paths inside it stay hidden. A GPU's driver libraries must be in the image, or be mounted.

| If | Then |
| --- | --- |
| A tag is missing, or the lane may not pull it | The request is refused with the registry's words. |
| The registry is down when a tag is new to its job, or one of the lane's shards is | The request is refused as `unavailable`, which clients retry. |
| The registry is down when a peer pulls | The task keeps its slot, and the peer tries for ten minutes from the first failure. Cached images need no registry, once the lane's credentials have been checked on that peer. |
| A digest is missing or forbidden, or the image is damaged, too large, for another architecture or has a layer at a foreign URL | The task fails with exit code 126 and the cause. It runs again only by its `--retries`. |
| A pull would leave less than a fifth of the disk, or 4 GiB if that is less | The peer drops its unused images, and repeats in turn the pulls that were under way together. If that does not help, the task goes to another peer. It fails instead if the images in use exceed `--image-cache`, and its lane holds the most of them. |
| No peer can run images | The task waits, and `allot why` says so. |

| Option | Meaning |
| --- | --- |
| `--registry-auth [LANE=]FILE` | The credentials of that lane and those under it, or of all lanes. The nearest one counts, and any other lane pulls anonymously. Give every peer the same. The file is hidden from tasks, and is read anew for each call. |

Lanes share a cached image only after the registry has shown it to each one's credentials. A peer remembers that for as long as it keeps the image.

The lane that holds the most of the cache loses its oldest image first, and a restart empties the cache. Images of running tasks stay even beyond its size. While an image is unpacked, it must fit together with its compressed layers.

Peers ask any registry that a task names. skopeo follows the host's `/etc/containers`, where you can block registries, add mirrors and certificates, and require signatures. A tag's image must be signed for that tag, as if skopeo had pulled the tag itself, so two tags of one digest are cached apart. The logins of the peer's own user are never used, but a credential helper in `registries.conf` serves every lane.
