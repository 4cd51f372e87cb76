# shellcheck shell=bash
# The whole script of a job that salloc or srun --pty holds. Its holder enters it, keeps a lock while
# it is connected, and leaves the job's exit code.

allot_absent=0
until [[ -s $ALLOT_SLURM_STEPS/code ]]; do
  if ! command -p flock -n "$ALLOT_SLURM_STEPS/held" /bin/true; then
    command -p flock "$ALLOT_SLURM_STEPS/held" /bin/true
    allot_absent=0
  elif ((++allot_absent > 300)); then
    echo "its holder has been gone for a minute" >&2
    exit 1
  else
    command -p sleep 0.2
  fi
done
exit "$(<"$ALLOT_SLURM_STEPS/code")"
