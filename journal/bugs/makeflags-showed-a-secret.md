# The make recipe showed a secret in `MAKEFLAGS` (desk-3)

**Found by.** A model tester of the clients.

**How it showed.** After `make API_TOKEN=...` had failed, a read-only token saw `API_TOKEN` sealed, and its value in clear in `MAKEFLAGS`.

**Cause.** [The mend of recursive makes](recursive-make-lost-its-flags.md) passes on the variables of make's command line, and sealing looked only at the name `MAKEFLAGS`.

**Fix.** `MAKEFLAGS` is sealed if its text has one of the words that mark a secret. Leaving such variables out would have made an inner make build with other values.

**Test.** `SecretsTest.allThatTheManualNamesIsSealed`.
