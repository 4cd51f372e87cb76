# A task's account had no name in its image (contracts-13)

**Found by.** A model tester of what allot assumes of registries and layers.

**How it showed.** `id -un` failed in an image whose `/etc/passwd` lacked its last line end.

**Cause.** The account was appended to that last line.

**Fix.** It now begins with a line end, in `/etc/group` too. The C libraries pass over an empty line, and reading the last byte first would have needed more branches in the launch's list of calls.

**Test.** `ImageTest.theAccountHasItsNameIfTheImagesListLacksItsLastLineEnd`, which failed before.
