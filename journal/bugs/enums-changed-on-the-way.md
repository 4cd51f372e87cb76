# A script's enums were other enums in a call (sdk-6, recheck-gaps-4)

**Found by.** A model tester of the clients and connectors. 0.5.0 has it too.

**How it showed.** A `str` enum with its own `__new__` was `'1'` where it had been `'red'`, with no error. An alias could not be looked up, and a `Flag` with `NONE = 0` could not travel.

**Cause.** cloudpickle builds its copy from the canonical names and values alone.

**Fix.** The copy is built from all names, and from the text or number that each member is. The values are put back afterwards.  The first version emptied the whole table of values, and a tester showed that a combined `Flag` which had already arrived then differed from itself (recheck-gaps-4). A member with several values kept only the first, so its further values now travel too.

**Left.** If several members are the same text or number, as after a bare `str.__new__(cls)`, each becomes that of its value, as it always did. Enums of dates cannot travel. A base class's `__init_subclass__` runs again on the peer, so a registry that travels with it has each subclass twice. That is how cloudpickle builds any class, and it was [mended later](../rebuilding-classes.md). Importing the class avoids them all.

**Tests.** `test_enums_keep_their_aliases_their_empty_flags_and_their_text`, run on Python 3.10, 3.11 and 3.14. `test_a_member_with_several_values_is_found_by_each` and its mend have run only on 3.11.
