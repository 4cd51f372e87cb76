# Two kinds of valid image do not run (field-9, field-11, open)

**Found by.** A model tester who tried faults that other systems have had. Neither case was run again after 0.7.0.

**How it showed.** A task fails if its image has a link to nothing at `/var/tmp`, at `/etc/hosts` or where a `--mount` goes. It also fails for a missing tag if its layout was copied with `--preserve-digests` from an image in Docker's format. That layout runs if no tag is named.

**Cause.** `ImageRoot.makeMountPoint` leaves a link as it is, so there is nothing to mount on. skopeo 1.9.3 does not look up a manifest of Docker's media type by its tag.

**Fix.** None was tried.

**Test.** None yet.
