# shellcheck shell=bash disable=SC2034,SC2064,SC2154
# Runs "$@" as the ranks of one step, and exits with their highest code. Srun puts the step's
# settings before this, with the functions allot_enter and allot_open_files.

set +eu
allot_enter

# Without Slurm's PMI, each rank of an MPI program would do all the work alone, and succeed.
if ((allot_ranks > 1)) && command -p grep -qsaE 'libmpi(ch|_[a-z0-9_]+)?\.so' "$(type -P "$1")"; then
  echo "srun: error: $1 is an MPI program; start it with mpirun" >&2
  exit 1
fi

allot_earlier=("$ALLOT_SLURM_STEPS"/step.*)
allot_id=$((${#allot_earlier[@]} - 1))
until allot_dir=$ALLOT_SLURM_STEPS/step.$allot_id && command -p mkdir "$allot_dir" 2>/dev/null; do
  [[ -d $allot_dir ]] || { echo "srun: error: cannot make $allot_dir" >&2; exit 1; }
  ((allot_id++))
done

# Steps take turns at the job's CPUs and GPUs, each of which is a lock on a file.
# allot_take KIND COUNT TOTAL waits for that many, and lists their numbers in allot_taken.
allot_locks=()
allot_take() {
  local unit lock
  allot_taken=()
  while :; do
    for ((unit = 0; unit < $3 && ${#allot_taken[@]} < $2; unit++)); do
      exec {lock}>>"$ALLOT_SLURM_STEPS/$1.$unit"
      if $allot_overlap || command -p flock -n $lock; then
        allot_taken+=("$unit") allot_locks+=("$lock")
      else
        exec {lock}>&-
      fi
    done
    ((${#allot_taken[@]} < $2 && ${#allot_taken[@]} < $3)) || return 0
    command -p sleep 0.05
  done
}
# A step inside a step would wait for its own parent.
[[ -z $SLURM_STEP_ID && -z $SLURM_OVERLAP ]] || allot_overlap=true
exec {allot_turn}>>"$ALLOT_SLURM_STEPS/turn"
$allot_overlap || command -p flock $allot_turn
allot_take cpu "$allot_cpus" "$SLURM_CPUS_ON_NODE"
IFS=, read -ra allot_visible <<<"$CUDA_VISIBLE_DEVICES"
allot_take gpu "$allot_gpus" ${#allot_visible[@]}
exec {allot_turn}>&-
allot_own_gpus=()
for allot_unit in "${allot_taken[@]}"; do allot_own_gpus+=("${allot_visible[allot_unit]}"); done

# Only the ranks get SLURM_STEP_ID, as that marks the processes which a signal for steps reaches.
allot_become_rank() {
  local IFS=,
  export SLURM_STEP_ID=$allot_id SLURM_STEPID=$allot_id SLURM_PROCID=$1 SLURM_LOCALID=$1
  export SLURM_NTASKS=$allot_ranks SLURM_NPROCS=$allot_ranks SLURM_TASK_PID=$BASHPID
  export SLURM_STEP_NUM_TASKS=$allot_ranks SLURM_STEP_TASKS_PER_NODE=$allot_ranks
  export SLURM_STEP_NUM_NODES=1 SLURM_STEP_NODELIST=$SLURM_JOB_NODELIST SLURM_GTIDS="${allot_all[*]}"
  if ((allot_gpus_each)); then
    CUDA_VISIBLE_DEVICES="${allot_own_gpus[*]:$1*allot_gpus_each:allot_gpus_each}"
  elif ((allot_gpus)); then
    CUDA_VISIBLE_DEVICES="${allot_own_gpus[*]}"
  fi
}
allot_all=()
for ((allot_rank = 0; allot_rank < allot_ranks; allot_rank++)); do allot_all+=("$allot_rank"); done

# Ranks may share a file, so all are emptied before any rank starts.
for allot_rank in "${allot_all[@]}"; do
  (allot_become_rank "$allot_rank" && allot_open_files) || exit
done
allot_emptied=1

# Every rank gets all of the input.
allot_feeder=
if ((allot_ranks > 1)) && [[ ! -c /dev/stdin && ! -f /dev/stdin ]]; then
  allot_inputs=("${allot_all[@]/#/$allot_dir/in.}")
  command -p mkfifo "${allot_inputs[@]}"
  "$(command -pv tee)" -p "${allot_inputs[@]}" <&0 >/dev/null &
  allot_feeder=$!
fi

allot_running=() allot_labellers=()
for allot_rank in "${allot_all[@]}"; do
  if $allot_label; then
    allot_last=$((allot_ranks - 1))
    printf -v allot_prefix '%*d: ' ${#allot_last} "$allot_rank"
    for allot_stream in 1 2; do
      allot_pipe=$allot_dir/$allot_stream.$allot_rank
      command -p mkfifo "$allot_pipe"
      (trap '' TERM && command -p sed -u "s/^/$allot_prefix/" <"$allot_pipe" >&$allot_stream) &
      allot_labellers+=($!)
    done
  fi
  (
    trap - INT QUIT
    for allot_lock in "${allot_locks[@]}"; do exec {allot_lock}>&-; done
    if [[ -n $allot_feeder ]]; then
      exec <"$allot_dir/in.$allot_rank"
    elif ((allot_rank > 0)) && [[ -f /dev/stdin ]]; then
      exec </dev/stdin
    fi
    ! $allot_label || exec >"$allot_dir/1.$allot_rank" 2>"$allot_dir/2.$allot_rank"
    allot_become_rank "$allot_rank"
    allot_open_files
    exec -- "$@"
  ) <&0 &
  allot_running[allot_rank]=$!
done

for allot_signal in HUP INT QUIT TERM USR1 USR2 ALRM; do
  trap "kill -$allot_signal \"\${allot_running[@]}\" 2>/dev/null" $allot_signal
done

# The shell's own notices of killed ranks are hidden, as srun gives its own.
exec {allot_errors}>&2 2>/dev/null
allot_highest=0 allot_polls=$allot_stop_all
allot_deadline=$((SECONDS + allot_seconds)) allot_signal=TERM
((allot_seconds == 0)) || allot_polls=true
while ((${#allot_running[@]})); do
  for allot_rank in "${!allot_running[@]}"; do
    allot_pid=${allot_running[allot_rank]}
    $allot_polls || wait "$allot_pid"
    kill -0 "$allot_pid" && continue
    wait "$allot_pid"
    allot_code=$?
    unset 'allot_running[allot_rank]'
    ((allot_code)) || continue
    echo "srun: error: $SLURMD_NODENAME: task $allot_rank: Exited with exit code $allot_code" >&$allot_errors
    ((allot_code < allot_highest)) || allot_highest=$allot_code
    ! $allot_stop_all || kill -TERM "${allot_running[@]}"
  done
  if ((allot_seconds && SECONDS > allot_deadline && ${#allot_running[@]})); then
    echo "srun: error: *** STEP $SLURM_JOB_ID.$allot_id CANCELLED DUE TO TIME LIMIT ***" >&$allot_errors
    kill -$allot_signal "${allot_running[@]}"
    allot_deadline=$((SECONDS + 30)) allot_signal=KILL
  fi
  ! $allot_polls || command -p sleep 0.1
done
[[ -z $allot_feeder ]] || kill "$allot_feeder"
((${#allot_labellers[@]} == 0)) || wait "${allot_labellers[@]}"
exit "$allot_highest"
