# A layout made its peer fetch a URL, and valid indexes gave no image (N31, contracts-21)

**Found by.** Two model testers of images.

**How it showed.** A layout's configuration had `urls`, and skopeo fetched one from the peer's loopback. Layouts with the variant `v1`, a nested index, or one tag for two platforms did not run.

**Cause.** skopeo read the lane's layout as it was.

| Option | Outcome |
| --- | --- |
| Run skopeo with no network | Not built, as some hosts forbid that namespace. |
| Refuse a layout that has `urls` | Not built. Go reads `URLs` and repeated keys too, so we would have to parse just as it does. |
| Give skopeo a layout of our own | Built. |

**Fix.** `SentLayout` chooses the peer's manifest, and writes it anew with only each blob's type, digest and size. A layout that lacks a blob is refused, and one that has them all runs, whatever URLs it names. An index in a registry is still skopeo's to read, as signatures depend on that.

**Tests.** `aLayoutsUrlIsNotFetched` and `aPeerFindsItsPlatformInALayoutsIndexes`, in `ImageTest`. Both failed before.
