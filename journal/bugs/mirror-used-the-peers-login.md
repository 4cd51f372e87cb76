# A lane pulled with the peer's own login (contracts-19)

**Found by.** A model tester of what allot assumes of registries and layers.

**How it showed.** A registry had a mirror, to which root had logged in on the peer. A lane with no credentials ran a private image.

**Cause.** `--no-creds` holds only for the host in the image's name. For a mirror, skopeo reads its default file. We had cleared `HOME` against that, but the default lies under `/run`.

**Fix.** `ImageTool` sets `REGISTRY_AUTH_FILE` to a path that cannot exist. That covers every call of the tool, where an option would cover only those that remember it. A credential helper in `registries.conf` is the operator's own choice for the whole host, and the manual now says that it serves every lane.

**Test.** `RegistryTest.skopeoFindsNoLoginOfThePeersOwnUser`.
