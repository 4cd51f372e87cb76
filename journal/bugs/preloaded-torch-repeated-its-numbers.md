# A preloaded PyTorch repeated its random numbers (day-4 of 0.9.0)

A model tester of a day's work found it.

**How it showed.** With `preload=["torch"]`, twelve random models were copies of two.

**Cause.** Importing torch seeds its generator, and the fork server seeded only NumPy's again.

**Fix.** The child seeds torch's too. Seeding every generator that the collector can find was weighed and left: nothing tells one that a library seeded with a constant from one that it seeded at random.

**Test.** `test_a_preloaded_pytorch_is_seeded_again_for_each_call` in `test_surroundings.py` has a stand-in for torch. The tester's script holds with torch itself.
