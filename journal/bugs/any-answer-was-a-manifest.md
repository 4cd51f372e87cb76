# Any answer of a registry was taken for a manifest (contracts-1, contracts-2, contracts-11)

**Found by.** A model tester of what allot assumes of registries and layers.

**How it showed.** A gateway served a maintenance page with status 200. The page's hash became a job's digest, and a lane with no credentials was granted another's cached image. A tag with a manifest of schema 1 got a digest that its registry did not know.

**Cause.** `Registries.digestOf` hashed whatever `skopeo inspect --raw` printed, and the check of a lane's rights threw that hash away.

| Option | Outcome |
| --- | --- |
| Let skopeo give the digest, by a full `inspect` | Used for schema 1 alone. It needs an image for the accepting peer's own architecture, which a mixed pool need not have. |
| Check the answer ourselves | Built. |

**Fix.** An answer with no `schemaVersion` counts as an outage. An answer for a digest must have that digest.

**Tests.** `aGatewaysOwnPageIsAnOutage`, `aDigestIsGrantedOnlyForItsOwnManifest` and `theDigestOfSchemaOneLeavesOutItsSignatures`, in `RegistryTest`. Each failed before.
