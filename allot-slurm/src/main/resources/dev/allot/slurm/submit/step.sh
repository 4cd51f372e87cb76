# shellcheck shell=bash disable=SC2034,SC2064,SC2154,SC2329
# Runs "$@" as the ranks of one step, and exits with their highest code. ShellStep puts its
# settings before this, with the functions allot_enter, allot_open_files and allot_open_input.

allot_strict=${-//[^eu]/}
set +eu
export -n ALLOT_SLURM_BIN
allot_enter

# Slurm also looks in the working folder.
if [[ $1 != */* && -f $1 && -x $1 ]] && ! type -P -- "$1" >/dev/null; then
  set -- "./$1" "${@:2}"
fi

# Without Slurm's PMI, each rank of an MPI program would do all the work alone, and succeed.
if $allot_bar_mpi && command -p grep -qsaE 'libmpi(ch|_[a-z0-9_]+)?\.so' "$(type -P "$1")"; then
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
[[ -z $SLURM_STEP_ID ]] || allot_overlap=true
exec {allot_turn}>>"$ALLOT_SLURM_STEPS/turn"
$allot_overlap || command -p flock $allot_turn
allot_take cpu "$allot_cpus" "$SLURM_CPUS_ON_NODE"
IFS=, read -ra allot_visible <<<"$CUDA_VISIBLE_DEVICES"
allot_take gpu "$allot_gpus" ${#allot_visible[@]}
exec {allot_turn}>&-
allot_own_gpus=()
for allot_unit in "${allot_taken[@]}"; do allot_own_gpus+=("${allot_visible[allot_unit]}"); done

# Only the ranks get SLURM_STEP_ID, as that marks the processes which a signal for steps reaches.
# The other mark is this step's alone, and also stays on those of the steps inside it.
allot_mark=ALLOT_SLURM_STEP_$allot_id=$ALLOT_TASK_ID.$ALLOT_ATTEMPT.$$
allot_become_rank() {
  local IFS=,
  export SLURM_STEP_ID=$allot_id SLURM_STEPID=$allot_id SLURM_PROCID=$1 SLURM_LOCALID=$1
  export SLURM_TASK_PID=$BASHPID "${allot_mark?}"
  # These make MPICH and Open MPI fail to start, in a program that loads one of them late.
  ! $allot_bar_mpi || export PMI_FD=999999 OMPI_MCA_{pml,op}=use-mpirun-alone-or-give-srun--mpi=none
  $allot_preserve || export SLURM_NTASKS=$allot_ranks SLURM_NPROCS=$allot_ranks
  export SLURM_STEP_NUM_TASKS=$allot_ranks SLURM_STEP_TASKS_PER_NODE=$allot_ranks
  export SLURM_STEP_NUM_NODES=1 SLURM_STEP_NODELIST=$SLURM_JOB_NODELIST SLURM_GTIDS="${allot_all[*]}"
  if ((allot_gpus_each)); then
    CUDA_VISIBLE_DEVICES="${allot_own_gpus[*]:$1*allot_gpus_each:allot_gpus_each}"
  elif ((allot_gpus && allot_ranks_per_gpu)); then
    CUDA_VISIBLE_DEVICES=${allot_own_gpus[$1 / allot_ranks_per_gpu % allot_gpus]}
  elif ((allot_gpus)) || $allot_no_gpus; then
    CUDA_VISIBLE_DEVICES="${allot_own_gpus[*]}"
  fi
}
allot_all=()
for ((allot_rank = 0; allot_rank < allot_ranks; allot_rank++)); do allot_all+=("$allot_rank"); done

# Ranks may share a file, so all are emptied before any rank starts.
for allot_rank in "${allot_all[@]}"; do
  (allot_become_rank "$allot_rank" && allot_open_files) || exit
done
allot_emptied=append

# Every rank gets all of the input.
allot_feeder=
[[ ! -f /dev/stdin ]] || allot_offset=$(command -p sed -n 's/^pos:\s*//p' /proc/self/fdinfo/0)
if ((allot_ranks > 1)) && [[ ! -c /dev/stdin && ! -f /dev/stdin ]]; then
  allot_inputs=("${allot_all[@]/#/$allot_dir/in.}")
  command -p mkfifo "${allot_inputs[@]}"
  "$(command -pv tee)" -p "${allot_inputs[@]}" <&0 >/dev/null &
  allot_feeder=$!
fi

# Ranks write to pipes, as under Slurm. Given a file, one that opened /dev/stderr would empty it,
# and the buffers of several would land inside each other's lines.
allot_signals=(HUP INT QUIT TERM USR1 USR2 ALRM)
allot_relay() {
  trap '' "${allot_signals[@]}"
  local last=$((allot_ranks - 1)) label
  ((last)) || $allot_label || exec -c "$(command -pv cat)"
  if $allot_label; then
    printf -v label '%*d: ' ${#last} "$allot_rank"
    exec < <(exec -c "$(command -pv stdbuf)" -oL "$(command -pv sed)" -e "s/^/$label/" -e "\$a\\")
  fi
  # This writes line by line. Unlike grep it adds no last newline, and unlike sed it sees a full disk.
  exec -c "$(command -pv stdbuf)" -oL "$(command -pv fold)" -b -w 9999999999
}

# allot_signal_all SIGNAL reaches the step's processes, and fails if there are none. Some leave
# their rank's group, as under timeout, and others drop its variables, so both count.
allot_signal_all() {
  local rank groups=none file found=()
  for rank in "${allot_all[@]}"; do
    # If a rank has ended and its pid is in use, that is a stranger's.
    [[ -z ${allot_running[rank]} && -e /proc/${allot_groups[rank]} ]] || groups+="|${allot_groups[rank]}"
  done
  while TMOUT=0 read -r file; do
    found[${file//[^0-9]/}]=1
  done < <(set +f && LC_ALL=C command -p grep -lszE "^$allot_mark\$|^[0-9]+ \(.*\) [^Z] [0-9]+ ($groups) " /proc/[0-9]*/{stat,environ})
  ((${#found[@]})) && kill -"$1" "${!found[@]}"
}

# If srun is killed outright, this sees its pipe close, and ends the step. Each rank names itself
# there before it begins, and an empty line says that the step is over.
allot_running=() allot_groups=() allot_relays=()
set -m
command -p mkfifo "$allot_dir/alive"
(
  # A signal that reaches even this process went to the whole job, so the ranks have had it.
  for allot_signal in "${allot_signals[@]}"; do
    trap ": >|\"\$allot_dir/had.$allot_signal\"" "$allot_signal"
  done
  while TMOUT=0 read -r allot_rank allot_pid; do
    [[ -n $allot_pid ]] || exit
    allot_running[allot_rank]=$allot_pid allot_groups[allot_rank]=$allot_pid
  done <"$allot_dir/alive"
  while allot_signal_all KILL; do command -p sleep 0.05; done
) </dev/null &>/dev/null &
exec {allot_alive}>"$allot_dir/alive"

# The shell's own notices of killed ranks are hidden, as srun gives its own.
exec {allot_errors}>&2 2>/dev/null

# Each rank leads a process group. Each relay has its own, so that it outlasts a signal to srun's.
for allot_rank in "${allot_all[@]}"; do
  # Streams that end in one place share a pipe, which keeps their order.
  allot_pipes=("$allot_dir/"{1,2}".$allot_rank")
  ! (exec 2>&$allot_errors && allot_become_rank "$allot_rank" && allot_open_files && [[ /dev/stdout -ef /dev/stderr ]]) || unset 'allot_pipes[1]'
  (exec 2>&$allot_errors && command -p mkfifo "${allot_pipes[@]}") || exit
  for allot_stream in "${!allot_pipes[@]}"; do
    (
      exec {allot_alive}>&- 2>&$allot_errors {allot_errors}>&-
      exec {allot_pipe}<"${allot_pipes[allot_stream]}"
      allot_become_rank "$allot_rank"
      allot_open_files
      allot_relay <&$allot_pipe >&$((allot_stream + 1))
    ) &
    allot_relays+=($!)
  done
  (
    set +m
    trap - INT QUIT
    echo "$allot_rank $BASHPID" >&$allot_alive
    exec {allot_alive}>&- {allot_errors}>&-
    for allot_lock in "${allot_locks[@]}"; do exec {allot_lock}>&-; done
    exec >"${allot_pipes[0]}" 2>"${allot_pipes[-1]}"
    if [[ -n $allot_feeder ]]; then
      # A named pipe would hang a rank that opens /dev/stdin after the input has ended.
      exec < <(
        trap '' "${allot_signals[@]}"
        exec -c "$(command -pv cat)" "$allot_dir/in.$allot_rank" 2>/dev/null &
      )
      wait $!
    elif ((allot_rank > 0)) && [[ -f /dev/stdin ]]; then
      exec </dev/stdin
      command -p dd bs=1 skip="$allot_offset" count=0 status=none || exit
    fi
    allot_become_rank "$allot_rank"
    allot_open_input
    # An exported SHELLOPTS takes these to the rank.
    [[ -z $allot_strict ]] || set "-$allot_strict"
    exec -- "$@"
  ) <&0 &
  allot_running[allot_rank]=$!
done
allot_groups=("${allot_running[@]}")
set +m
# In POSIX mode, a second wait for a process loses its code. The ranks have their variables by now.
set +o posix

allot_pass_on() {
  local tries
  for ((tries = 0; tries < 10; tries++)); do
    [[ -e $allot_dir/had.$1 ]] || command -p sleep 0.05
  done
  command -p rm "$allot_dir/had.$1" || allot_signal_all "$1"
}
for allot_signal in "${allot_signals[@]}"; do
  trap "allot_pass_on $allot_signal" "$allot_signal"
done

allot_highest=0 allot_polls=$allot_stop_all
allot_deadline=$((SECONDS + allot_seconds)) allot_kill_at=
((allot_seconds == 0)) || allot_polls=true
allot_stop() {
  [[ -n $allot_kill_at ]] || allot_signal_all TERM
  : "${allot_kill_at:=$((SECONDS + 30))}"
}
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
    ! $allot_stop_all || allot_stop
  done
  if ((allot_seconds && SECONDS > allot_deadline && ${#allot_running[@]})); then
    echo "srun: error: *** STEP $SLURM_JOB_ID.$allot_id CANCELLED DUE TO TIME LIMIT ***" >&$allot_errors
    allot_seconds=0
    allot_stop
  fi
  [[ -z $allot_kill_at ]] || ((SECONDS <= allot_kill_at)) || allot_signal_all KILL
  ! $allot_polls || command -p sleep 0.1
done
[[ -z $allot_feeder ]] || kill "$allot_feeder"

# What the ranks leave behind ends with the step. It gets a moment, as it may be a filter that
# is passing on their last lines.
: "${allot_kill_at:=$((SECONDS + 2))}"
while ((SECONDS <= allot_kill_at)) && allot_signal_all 0; do command -p sleep 0.05; done
if ((SECONDS > allot_kill_at)) && allot_signal_all KILL; then
  echo "srun: warning: killed the processes that step $SLURM_JOB_ID.$allot_id left running" >&$allot_errors
  while allot_signal_all KILL; do command -p sleep 0.05; done
fi
(echo >&$allot_alive)

for allot_pid in "${allot_relays[@]}"; do
  while kill -0 "$allot_pid"; do wait "$allot_pid"; done
  wait "$allot_pid"
  allot_code=$?
  # SIGPIPE only means that the reader has had enough.
  ((allot_code && allot_code != 141)) || continue
  echo "srun: error: some output of step $SLURM_JOB_ID.$allot_id could not be written" >&$allot_errors
  ((allot_highest)) || allot_highest=1
done
exit "$allot_highest"
