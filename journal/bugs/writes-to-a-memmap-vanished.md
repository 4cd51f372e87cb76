# Calls' writes to a memmap vanished (day-2 of 0.9.0, and carry-11)

A model tester of a day's work found it.

**How it showed.** joblib calls filled a `numpy.memmap`, as joblib's manual shows. All succeeded, and the file stayed zero.

**Cause.** NumPy pickles a memmap as a copy.

**Fix.** An array whose memory is a shared, writable mapping arrives as a read-only copy, so the write raises. That covers views, and arrays over `multiprocessing.shared_memory`. Mode `c` is private, and stays writable. Mapping the file on the peer, as joblib does, was the tester's first choice. But NFS writes whole pages back, so calls on two machines would undo each other's elements in silence.

**The rest (carry-11).** `np.add.at` and `torch.from_numpy` ignore the flag, and a tensor in shared memory has none. The peer now [compares such a copy before and after the call](../checks-after-a-call.md). A call that only reads a `DataLoader`'s batch still works, and one that changes it in place must be given a clone.

**Tests.** `test_surroundings.py`. The test of tensors runs only where PyTorch is installed, and passed with 2.13.
