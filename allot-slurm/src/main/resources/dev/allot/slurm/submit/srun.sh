# shellcheck shell=bash disable=SC2154
# allot_srun OPTION... becomes the job's own srun, which its peer serves.
allot_srun() {
  if [[ -z ${ALLOT_SLURM_SRUN:-} && -n ${ALLOT_SLURM_SLOTS:-} ]]; then
    echo "srun: error: only the job's first machine can start a step" >&2
    exit 1
  elif [[ -z ${ALLOT_SLURM_SRUN:-} ]]; then
    echo "srun: error: this job's peer is older than its srun; finish the upgrade" >&2
    exit 1
  elif ! allot_runnable; then
    echo "srun: error: cannot run $ALLOT_SLURM_SRUN; the peer's data folder, /dev/shm or /tmp must allow programs" >&2
    exit 1
  fi
  ALLOT_SLURM_LIMITS=$(umask && ulimit -Sa) exec "$allot_program" "$@"
}
