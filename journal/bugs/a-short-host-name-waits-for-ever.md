# A short host name waited for ever (carry-14)

A model tester of the clients' fixes found it. 0.9.0 has it too.

**How it showed.** `--host w0` found `w0.site.test`, but `--host {}` with the item `w0` waited for ever. So did Python's `hosts=["w0"]`.

**Cause.** The pool matched `hosts` exactly. The command line looked names up itself, and did so before it filled in items.

**Fix.** The pool matches them as it does exclusions, and the command line's lookup is gone. A new task is refused if one of its names fits two members, unless it names both. Replacing the name at submission would make a resend differ once the machine has left, and would miss a machine that joins later.

**Cost.** Where both `w0` and `w0.site` are members, neither can be chosen alone by name, so it needs a label. A namesake that joins after the task was accepted can get it.

**Tests.** `test_a_host_is_found_without_its_domain_and_never_by_one_that_it_lacks` in `test_open_bugs.py`, `ShapeTest` and `NamedHostsStoriesTest`.
