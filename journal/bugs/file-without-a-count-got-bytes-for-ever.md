# `run` wrote the same bytes for ever (clients-23)

**Found by.** A model tester of the clients.

**How it showed.** A file whose `write` returns None, as the `codecs` writers do, got `hello` without end.

**Cause.** The rest was sliced from None, which keeps all of it.

**Fix.** None means that all was written, except from a raw file, where it means that the file is full for now.

**Test.** `FollowingTest.test_a_file_that_gives_no_count_gets_the_bytes_once`.
