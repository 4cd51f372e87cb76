# shellcheck shell=bash
# allot_runnable names the job's own srun in $allot_program, and fails if it cannot be run. Where
# the peer's data folder is mounted noexec, that is a copy with no name, which leaves nothing behind.
allot_runnable() {
  local allot_copy allot_folder allot_held
  allot_program=${ALLOT_SLURM_SRUN:-}
  for allot_folder in /dev/shm /tmp /var/tmp; do
    [[ -f $allot_program && ! -x $allot_program ]] || break
    allot_copy=$(command -p mktemp -p "$allot_folder" 2>/dev/null) || continue
    exec {allot_held}<"$allot_copy"
    command -p rm "$allot_copy"
    allot_copy=/proc/self/fd/$allot_held
    if command -p chmod 700 "$allot_copy" && [[ -x $allot_copy ]] && command -p cat "$allot_program" >|"$allot_copy"; then
      allot_program=$allot_copy
    else
      exec {allot_held}<&-
    fi
  done
  [[ -x $allot_program ]]
}
