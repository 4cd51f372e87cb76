# An endless generator of small jobs sent nothing (K35)

**Found by.** It was known.

**How it showed.** `submit` held back every task of a generator whose jobs had one task each.

**Cause.** A job's latest task is held so that nothing starts after a job that may still grow. Only the generator's end said that a job was whole.

**Fix.** No client can know that, so it must guess, and say when the guess was wrong. Once 100,000 tasks are held, a job that had none of the latest 100,000 is sent as whole. A later task for it raises `ValueError`, which names the ways out. The window is large because a finite generator that goes round more jobs than that worked before, and now fails. Sending each task at once with a size one too large was rejected, as the pool cannot lower a size, and the jobs of an endless stream would never end. A slow generator still waits for the window, as any does for a full request. With `job_size` a task is never held.

**Test.** `JobSizesTest.test_an_endless_generator_of_jobs_is_sent_and_none_grows_afterwards`.
