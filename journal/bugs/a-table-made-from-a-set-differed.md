# A module's table had another order on the peer (caller-14 of 0.9.0)

A model tester of clients found it. With `LABELS = list(set(WORDS))` in a module, calls returned wrong labels.

**Cause.** A set's order follows a secret that each process draws, and a peer imports the module anew. No variable can give it the program's secret.

**Fix.** If the text of a module, or of one that it imports, makes a set, a call carries two checksums of each table of texts that it reads there, also in a class or a dict (carry-9): one as it is, and one sorted. The peer refuses the call if only the order differs.

**The rest.** It missed a table inside an instance, and a module that the call imports as it runs. The check now walks all that a global holds, at any depth, and looks at a late module after the call. `test_silent_differences.py` shows both.

**What is left.** It does not look into a library's object other than an array, as that may have tables whose order does not count. Nor does it see a text that is joined from a set.

**Test.** `test_a_table_in_the_order_of_a_set_is_refused` in `test_own_modules.py`.
