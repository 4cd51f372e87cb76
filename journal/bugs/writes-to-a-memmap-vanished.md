# Calls' writes to a memmap vanished (day-2 of 0.9.0)

A model tester of a day's work found it.

**How it showed.** joblib calls filled a `numpy.memmap`, as joblib's manual shows. All succeeded, and the file stayed zero.

**Cause.** NumPy pickles a memmap as a copy.

**Fix.** An array whose memory is a shared, writable mapping arrives as a read-only copy, so the write raises. That covers views, and arrays over `multiprocessing.shared_memory`. Mode `c` is private, and stays writable. Mapping the file on the peer, as joblib does, was the tester's first choice. But NFS writes whole pages back, so calls on two machines would undo each other's elements in silence.

**What is left.** `np.add.at` and `torch.from_numpy` ignore the flag, and write to the copy (carry-11). A PyTorch tensor in shared memory is still copied. Every batch of a `DataLoader` with workers is such a tensor, so refusing them would stop sound programs.

**Test.** `test_a_write_to_a_mapped_file_fails` in `test_surroundings.py`.
