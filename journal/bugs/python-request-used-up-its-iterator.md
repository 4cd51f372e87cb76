# A Python request used up its iterator

A model tester of clients read it in the code of 0.9.0. With `after` as an iterator, only the first use of a `TaskRequest` had any job to wait for.

**Fix.** A request turns an iterator into a list as it is made.

**Test.** `test_an_iterator_in_its_request_serves_every_call` in `test_executor_options.py`.
