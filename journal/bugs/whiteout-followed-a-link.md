# A whiteout deleted the wrong file (contracts-8, contracts-12, recheck-files-6)

**Found by.** A model tester of what allot assumes of registries and layers.

**How it showed.** A layer replaced the folder `conf` by a link to `prod`, and then had `conf/.wh.rate`. The image lacked `prod/rate`, and its task succeeded with a wrong answer. Layers with a PAX global header, or packed by `pzstd`, did not unpack.

**Cause.** umoci follows the new link, and knows no global header. skopeo knows zstd only by its first bytes.

| Option | Outcome |
| --- | --- |
| A later umoci | Debian 12 has none, and conda-forge has none at all. |
| Refuse such a layer | Not built. `umoci repack` writes them, and most do no harm. |
| Unpack layers ourselves | Not built. It would move the handling of hostile links into the peer. |
| Cut those entries out before umoci runs | Built, as `LayerRepair`. All other bytes stay as they are. |

The entries are found by `LayerIndex`, and not by a library. This runs in the peer's own heap, so it must keep a bounded amount of any header.

The first fix looked only for symbolic links. A second model tester got past it with a hard link to one, so hard links now count too.

**Cost.** Each layer is decompressed once more in a pull. That was not timed.

`LayerRepair` also cuts off the skippable frames with which `pzstd` begins a layer, and skopeo then copies the image a second time.

**Tests.** `aWhiteoutDoesNotFollowALinkOfItsOwnLayer`, `aLayerMayHaveAGlobalHeader` and `aLayerMayBeginWithASkippableFrame`, in `ImageTest`, failed before.
