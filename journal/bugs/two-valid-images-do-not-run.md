# Two kinds of valid image did not run (field-9, field-11)

**Found by.** A model tester who tried faults that other systems have had.

**How it showed.** A task fails if its image has a link to nothing at `/var/tmp`, at `/etc/hosts` or where a `--mount` goes. It also fails for a missing tag if its layout was copied with `--preserve-digests` from an image in Docker's format. That layout runs if no tag is named.

**Cause.** `ImageRoot.makeMountPoint` leaves a link as it is, so there is nothing to mount on. skopeo 1.9.3 does not look up a manifest of Docker's media type by its tag.

**Fix.** `ImageRoot` follows the image's links, and makes the mount point where they lead. Removing the link would have been shorter, but it may lead into another of the task's mounts. The second case needed no change, as `SentLayout` now looks up the tag itself.

**Still open.** A registry's image whose layers have `urls` does not run (N62). Fetching them would let a lane make a peer call any URL, which N31 forbids. The task's reason now names that cause. That was run only with a layout, in `aLayerThatIsKeptElsewhereIsRefusedForThat`.

**Test.** `ImageTest.aMountPointMayBeALinkToNothing` failed before.

A later model tester found that an image whose `/var` is a link to `tmp` did not run either (recheck-store-16). The task's own `/tmp` covered the mounts under `/var`. A standard mount that the image's links lead into another is now attached after it, with the task's rights, as a `--mount` is. `anImagesVarMayLeadToItsTmp` failed before.
