# `sbatch` passed too much, and too little (N32, slurm-11, tools-2, tools-7)

**Found by.** Model testers of the Slurm commands, of tools and of teams. N32 was a stated limit.

**How it showed.** The token travelled despite `--export=NONE`. Readers saw a sealed value in `SBATCH_EXPORT`. `SCRATCH` vanished if it equalled `SLURM_TMPDIR`. A job's own `sbatch` found no pool after a plain `allot up`, or no certificate after `cd`.

**Cause.** The connection was copied from the caller's variables, whether or not it came from them. Scratch folders were told by their value alone. Sealing looked inside `MAKEFLAGS` only.

**Fix.** A job gets the address and token that its caller used, and the certificate's full path. `NONE` keeps the token back unless it is named. Only `HOME` and `TMPDIR` are dropped, if they lie in the calling job's scratch folder. Any value that sets a secret-looking name is sealed.

**Test.** Three tests in `test_choices.py`, and `SecretsTest`.

**Cost.** A job with `--export=NONE` cannot call the pool, and is told why. A list such as `--export=STAGE=2` still passes the token, as scripts send their next stage that way.

That variables lay unencrypted on peers and in backups has [a file of its own](secrets-were-stored-in-clear.md).
