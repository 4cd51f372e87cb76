# A recursive make lost its flags (clients-24)

**Found by.** A model tester of the clients.

**How it showed.** Under the make recipe, `make -n clean` deleted files, and `make MODE=release` built the default.

**Cause.** Make hands both to an inner make in `MAKEFLAGS`, and a task has a clean environment.

**Fix.** If `MAKEFLAGS` shows that allot is make's shell, `submit` passes it on, without the shell and the job server. Adding `--env MAKEFLAGS` to the
recipe would have made the inner make call allot with no token, and a wrapper script would have left the recipe that people already use wrong. A
Makefile that sets `.SHELLFLAGS` itself is not recognized.

**Test.** `LocalPoolTest.aMakeWithinAMakeGetsItsOptionsAndVariables`.

**By another way (desk-7).** A model tester of the clients gave `SUBMIT` in the environment. Then `MAKEFLAGS` does not name allot, and `make -n clean` deleted files again. The variable that `pool.mk` exports now counts as a sign too. The test is `LocalPoolTest.itGetsThemHoweverTheRecipeWasGivenItsCommand`.
