# Ctrl-C cancelled none of joblib's calls (calls-11, N18)

**Found by.** Model testers of the clients.

**How it showed.** After a `Parallel(n_jobs=1)`, an interrupted run left all its calls running. A `Parallel` that was used again after an error gave values of its earlier run.

**Cause.** The backend counted users in `configure` and `terminate`, which joblib does not pair, and cancelled only with one user. joblib itself keeps an aborted run's unsent batches.

**Fix.** Runs are counted in `start_call` and `stop_call`. The backend keeps each run's futures, so an abort also works beside another run, and it drops that run's unsent batches.

**Cost.** It uses three private attributes of `Parallel`, as joblib does not say which run aborts. The tests will show if they change.

**Tests.** `test_joblib.py`.
