# A colon in `--data` put images outside it (contracts-7)

**Found by.** A model tester of what allot assumes of registries and layers.

**How it showed.** With `--data /srv/node:7400`, each image was left in `/srv/node`, where another lane's task read it.

**Cause.** Both tools cut `PATH:TAG` at the first colon, and in the same way, so the pull worked.

**Fix.** The tools run in the pull's own folder, and get relative names. Refusing the colon was the other choice, but it would have stopped such a peer at its upgrade. What earlier pulls left must be deleted by hand, as the changelog says.

**Test.** `RegistryTest.aColonInTheFoldersNameLeadsNowhereOutside`, which failed before.
