# An array under another key had no order (client-12 of 0.9.0)

A model tester of clients found it.

**How it showed.** An HTTP `array` with `max_running: 1` ran in any order, unless its key was its job's name.

**Cause.** An element has the key `KEY:INDEX`, and a key tells an item only if it begins with the job's name.

**Fix.** Such an element gets its index as its `position`. A resend does not compare that, so arrays that 0.9.0 stored can still be sent again. It changes no format.

**Test.** `LostOrderStoriesTest.anArrayIsInOrderWhateverItsKey` failed without the fix. The tester's script holds with it.
