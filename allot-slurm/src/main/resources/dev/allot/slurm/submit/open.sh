# shellcheck shell=bash disable=SC2034
# allot_open FILE append|empty|fence opens an output file as the descriptor $allot_opened, and names
# it in $allot_path. Even an emptied file is appended to, as several streams and jobs may share it.
allot_open() {
  local allot_file=$1 allot_how=$2 allot_own=${ALLOT_FENCE:-$ALLOT_ATTEMPT} allot_kept allot_earlier
  # Streams that are open already have output that is not this caller's to remove.
  [[ $1 != /dev/std* && $1 != /dev/fd/* && $1 != /proc/*/fd/* ]] || allot_how=append
  [[ ! $1 -ef /dev/stdout ]] || allot_how=append
  [[ -f $1 || ! -e $1 ]] || allot_how=append
  [[ $1 != ?*/* ]] || command -p mkdir -p -- "${1%/*}"

  # An earlier attempt may write on, from a peer that was paused or cut off. So its file is moved
  # to a hidden name, which also tells it that it has been overtaken, if it has yet to begin.
  if [[ $allot_how == fence ]]; then
    [[ ! -L $1 ]] || allot_file=$(command -p readlink -f -- "$1")
    [[ $allot_file == */* ]] || allot_file=./$allot_file
    allot_kept=${allot_file%/*}/.allot-$ALLOT_TASK_KEY.$((allot_fenced = ${allot_fenced:-0} + 1)).attempt-
    # A restore skips numbers. The last of those stands for all the attempts that it forgot.
    local allot_skipped=$((allot_own - ALLOT_ATTEMPT))
    [[ $allot_skipped == 0 || ! -s $allot_file ]] || allot_skipped=$((allot_skipped - 1))
    for ((allot_earlier = allot_own - 1; allot_earlier > allot_skipped; allot_earlier--)); do
      command -p touch -a -- "$allot_file" && command -p mv -n -- "$allot_file" "$allot_kept$allot_earlier" || :
    done 2>/dev/null
  fi
  exec {allot_opened}>>"$1" || exit
  if [[ $allot_how == fence && -e $allot_kept$allot_own ]]; then
    echo "a later attempt of job $SLURM_JOB_ID has taken over $1" >&2
    exit 1
  fi
  allot_path=$1
  [[ $1 == /* ]] || allot_path=$PWD/$1
  [[ $allot_how == append ]] || : >|"/dev/fd/$allot_opened"
}
