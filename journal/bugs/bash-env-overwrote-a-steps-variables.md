# `BASH_ENV` overwrote a step's variables (caller-1 of 0.9.0)

A model tester of clients found it.

**How it showed.** A site's `BASH_ENV` set `PATH`. A job chose its own, and `srun tool` ran the site's program.

**Cause.** The Slurm commands, the launcher, a job's prologue and each rank are bash, and each read that file again.

**Fix.** Each now takes its variables back from `/proc/$$/environ` if `BASH_ENV` is set. Two ways to keep bash from reading the file were tried. With `--posix` it complains of exported functions such as `f-x`, and changes an exported `BASHOPTS`. With `-p` it drops an exported `SHELLOPTS`.

**What failed.** The first fix also took away an `ALLOT_URL` that only that file set, and broke on a file that sets `IFS`. A model tester of the fixes saw both. allot's own settings now stay.

**What is left.** The file still runs, so what it prints shows more than once. `allot slurm install` must be run again.

**Test.** `test_bash_env_is_read_only_by_the_users_own_shells` in `test_meanings.py`.
