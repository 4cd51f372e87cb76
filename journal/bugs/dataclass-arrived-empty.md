# A dataclass arrived with no fields (clients-21)

**Found by.** A model tester of the clients.

**How it showed.** With cloudpickle 2.2, `dataclasses.asdict` gave `{}` in a call.

**Cause.** `dataclasses` knows its markers by identity, and they were copied. cloudpickle 3 mends that for the kinds of field, but still copies `MISSING`.

**Fix.** The markers travel by name. Requiring cloudpickle 3 would have shut out Debian 12's package, and left `MISSING` wrong.

**Test.** `LikeALocalPoolTest.test_a_dataclass_keeps_its_fields`.
