# shellcheck shell=bash disable=SC2034,SC2154
# Starts every job: sets the variables that are known only on its peer. JobShell adds the code around
# it. Its own variables have a prefix, as setting one that the user exports would change it.

export SLURM_JOB_ID=$ALLOT_JOB_ID
if [[ -n ${SLURM_ARRAY_TASK_COUNT:-} ]]; then
  export SLURM_ARRAY_JOB_ID=$ALLOT_JOB_ID SLURM_ARRAY_TASK_ID=$1
  SLURM_JOB_ID=$allot_element
  shift
fi
export SLURM_JOBID=$SLURM_JOB_ID SLURM_JOB_UID=$UID SLURM_JOB_GID=${GROUPS[0]} SLURM_JOB_QOS=normal
export SLURM_NODEID=0 SLURM_PROCID=0 SLURM_LOCALID=0 SLURM_GTIDS=0 HOSTNAME
export SLURM_CPUS_ON_NODE=${SLURM_CPUS_ON_NODE:-$ALLOT_SLOTS} SLURM_TASK_PID=$$ SLURM_TMPDIR=$TMPDIR/tmp
export ALLOT_SLURM_STEPS=$TMPDIR/.slurm
# The peer has set these for a job on several machines.
if [[ -z ${ALLOT_SLURM_SLOTS:-} ]]; then
  export SLURMD_NODENAME=$HOSTNAME SLURM_NODELIST=$HOSTNAME SLURM_JOB_NODELIST=$HOSTNAME
  export SLURM_NNODES=1 SLURM_JOB_NUM_NODES=1 SLURM_JOB_CPUS_PER_NODE=$SLURM_CPUS_ON_NODE
fi
[[ -z ${ALLOT_DEVICES_GPU:-} ]] || export SLURM_JOB_GPUS=$ALLOT_DEVICES_GPU
((ALLOT_ATTEMPT == 1)) || export SLURM_RESTART_COUNT=$((ALLOT_ATTEMPT - 1))
# Scripts empty their temporary folder, so it lies beside the script's own.
command -p mkdir -p "$ALLOT_SLURM_STEPS" "$SLURM_TMPDIR" || exit
TMPDIR=$SLURM_TMPDIR
allot_script=$ALLOT_SLURM_STEPS/slurm_script
