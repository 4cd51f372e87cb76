# A short host name waits for ever (carry-14)

**Open.** A model tester of the clients' fixes found it. 0.9.0 has it too.

**How it shows.** `--host w0` finds `w0.site.test`, but `--host {}` with the item `w0` waits for ever. So does Python's `hosts=["w0"]`.

**Cause.** The pool matches `hosts` exactly. The command line looks names up itself, and does so before it fills in items.

No mend was tried.

**Test.** `test_a_host_is_found_with_or_without_its_domain` in `test_open_bugs.py`.
