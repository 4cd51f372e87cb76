# The make recipe hid a strict Makefile's failures (connect-4, recheck-jobs-4)

**Found by.** A model tester of the clients and connectors.

**How it showed.** With `pipefail` in `.SHELLFLAGS`, or with `.POSIX`, a failing line succeeded on the pool. With `.ONESHELL`, a target came out
empty.

**Cause.** The recipe put allot's words in `.SHELLFLAGS`, which replaced the Makefile's own.

**Fix.** A one-line file, read after the Makefile, puts allot's words before that Makefile's own `SHELL`. The first fix set `SHELL` on the command line and ended it in
`bash`. A model tester of the fixes showed that this dropped options given in `SHELL`, and ran plain Makefiles by another shell than make would. Make 4.3 cannot run such a shell under `.ONESHELL`, and stops with an error.
Whoever keeps the old command line keeps the old behaviour, as make never tells its shell which flags were overridden.

**Test.** `LocalPoolTest.theMakeRecipeKeepsAMakefilesStrictShell`.
