#!/bin/bash
# Snakemake fills this in for each try of a job. Given a command, it submits itself with that.
# Snakemake clears a job's outputs between tries, which is sound only once the earlier try can write
# no more. So a try runs under a lock for each output, and only for as long as those files name it.
set -e
# Snakemake outlives SIGTERM, and clears the outputs as soon as this script ends.
(($# == 0)) || trap '' TERM
locks=$(
  python3 -c 'import hashlib, json, sys
for name in sorted(set(json.load(sys.stdin)["output"])):
    print(".snakemake/allot-%s.lock" % hashlib.sha256(name.encode()).hexdigest()[:32])' <<'END'
{properties}
END
)
take_locks() {{
  ulimit -Sn hard
  for lock in $locks; do
    exec {{held}}>>"$lock"
    flock $held
  done
}}
name_try() {{
  for lock in $locks; do printf %s "$1" >"$lock"; done
}}

if (($# == 0)); then
  take_locks
  for lock in $locks; do [[ $(<"$lock") == "$SNAKEMAKE_TRY" ]] || exit 1; done
  {exec_job}
  exit
fi

for lock in $locks; do
  if [[ -s $lock ]]; then
    take_locks
    name_try ""
    echo "A try of an interrupted Snakemake may have written these outputs. It has now ended." >&2
    exit 1
  fi
done
try=$(</proc/sys/kernel/random/uuid)
name_try "$try"
left=
trap 'exit 1' HUP INT
trap 'left=interrupted' TERM
status=0
"$@" --env SNAKEMAKE_TRY="$try" --script "$0" || status=$?
# The task may count as lost and yet run, on a peer that has stalled.
trap '' TERM
take_locks
name_try "$left"
exit $status
