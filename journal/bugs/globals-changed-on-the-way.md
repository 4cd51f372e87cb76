# Globals arrived with other content (calls-5, fronts-5, fronts-11, fronts-12, part of N62)

**Found by.** A model tester of the clients.

**How it showed.** A dict that scales what it is given was scaled twice. Subclasses of `Counter` and `Decimal` lost their fields, an open file skipped characters, and a view stopped following its array. `NewType` and `singledispatch` could not travel, nor could a `NamedTuple` with cloudpickle 2.2.

**Cause.** A local pool inherits globals, and we pickle them. Pickle rebuilds an object through the subclass's methods, by a `__reduce__` that knows only the base.

**Fix.** A global of the program's own class is its base's content plus its fields, and both are set without the subclass's methods. Arguments are still pickled as a local pool pickles them. Views of dicts are taken anew. Arrays that overlap are rebuilt on one buffer. A text file's position is counted in characters, and a writable one is refused.

**What else was weighed.** Refusing arrays that overlap would refuse every script that uses both a table and a slice of it. Sharing all overlaps would reach into pandas, which counts on knowing who shares its memory. So only arrays that the program holds itself count.

**What failed.** The program that goes with each task grew by 1.4 KB, and a call of 250 KB no longer fitted. It is now sent with narrower indents, and a call's room is computed from its real fields. About 300 bytes are left to spare.

**The mend broke valid calls (fronts-5).** It refused masked arrays and those of objects if their addresses overlapped, so `X, y = data[:, :-1], data[:, -1]` no longer travelled. They are copies again. Those that have an element in common are read-only, so only a write fails. A write to a mask is not caught. Two plain columns also brought their whole table (fronts-11). Arrays now share a buffer only if they have an element in common, and fill half of it.

**Two more kinds (fronts-12).** A subclass of `Random` lost its fields as it was split for a call, and a `WeakSet` arrived empty. The first now keeps them, and the second holds its members for the call.

**A lead.** A file that was opened with `newline=""` no longer ended a line at a lone CR. Its copy now does, as `test_a_file_keeps_its_idea_of_a_line` shows. It fails at 91a3c143.

**Cost.** A call with overlapping arrays is pickled twice, and carries all the memory between them. A view of a dict brings the whole dict.

**Left.** Pickle keeps no identity of floats, so `numpy.nan in LIST` turns false. A set may change its order, and NumPy changes the byte order of a strided array.

**Tests.** `test_travelling_globals.py`, run on Python 3.10, 3.11 and 3.14, and with cloudpickle 2.2. The arrays ran only on 3.11.

**A try for the NaN.** Pickle calls only one hook for a float, `persistent_id`. A small pickler and loader that named each NaN by its id kept `NAN in GAPS` true. But that hook runs for every object of every call, and a million floats took 94 ms for 24 ms. It was not built into the client.
