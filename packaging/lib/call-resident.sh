# shellcheck shell=bash
# Sourced by bin/allot, to have a resident JVM run a short command. LauncherLink.java describes the
# messages. Every name has a prefix, since setting one that the caller exports would change it.

# The resident has the last word, once it has read the options.
allot_is_short() {
  case ${1:-} in
    submit) [[ " $* " != *' --wait '* ]] ;;
    task | why | cancel | signal | requeue | queue | status | peers | lanes | usage | ledger) ;;
    job) [[ ${2:-} == @(list|tasks|hold|release|set|cancel|close) ]] ;;
    slurm) [[ ${2:-} == s* && $2 != srun && $2 != salloc ]] ;;
    *) false ;;
  esac
}

# allot_try_resident HOME JAVA ARGUMENT...: exits as the command does, or returns if it has not begun.
allot_try_resident() {
  local allot_base=${ALLOT_RESIDENT:-} allot_world allot_variables=() allot_slot allot_pid allot_text
  [[ $allot_base != off ]] || return
  if [[ -z $allot_base ]]; then
    allot_base=/tmp
    [[ ${XDG_RUNTIME_DIR:-} == /* && -O $XDG_RUNTIME_DIR ]] && allot_base=$XDG_RUNTIME_DIR
  elif [[ $allot_base != /* ]]; then
    echo "allot: ALLOT_RESIDENT must be off, or the absolute path of a folder" >&2
    exit 2
  fi
  # Others could swap a folder in one that is theirs, unless it is sticky.
  [[ (-O $allot_base || -k $allot_base) && -f $1/lib/commands.jar ]] || return
  # These are meant to act on the command's own process.
  [[ -z ${ALLOT_JAVA_OPTS:-}${JAVA_TOOL_OPTIONS:-}${JDK_JAVA_OPTIONS:-}${_JAVA_OPTIONS:-}${LD_PRELOAD:-} ]] || return
  [[ -z ${ALLOT_TASK_ID:-} && $UID == "$EUID" && /proc/self -ef /proc/$$ ]] || return
  ((BASH_VERSINFO[0] * 100 + BASH_VERSINFO[1] >= 404)) || return
  allot_describe_world "$1" "$2" 2>/dev/null || return

  local allot_folder=$allot_base/allot-$EUID
  if [[ -O $allot_folder && ! -L $allot_folder ]]; then
    for allot_slot in "$allot_folder"/{0,1,2,3}; do
      [[ -O $allot_slot.world ]] || continue
      { read -r allot_pid; IFS= read -r -d '' allot_text; } 2>/dev/null <"$allot_slot.world"
      if [[ $allot_text == "$allot_world" ]] && allot_is_beside "$allot_slot" "$allot_pid"; then
        allot_call "$allot_slot" "$allot_pid" "${@:3}"
        return
      fi
    done
  fi
  (/usr/bin/env -i PATH=/usr/bin:/bin LC_ALL=C.UTF-8 "${allot_variables[@]}" \
    setsid "$1/lib/start-resident" "$allot_folder" $$ "$allot_world" "$1" "$2" &) </dev/null &>/dev/null
}

# Sets allot_world to all that a resident must have in common with its callers, but for namespaces.
allot_describe_world() {
  local allot_lines allot_line
  allot_world="$1 $2"
  mapfile -t allot_lines </proc/self/status || return
  for allot_line in "${allot_lines[@]}"; do
    case $allot_line in
      Uid:* | Gid:* | Groups:* | Cap* | Cpus_allowed:*) allot_world+=$allot_line ;;
      # No process can tell one sandbox from another, and a tracer wants to see the command.
      TracerPid:?[!0]* | NoNewPrivs:?[!0] | Seccomp:?[!0]) return 1 ;;
    esac
  done
  # A resident keeps the nice value and the scheduling policy of the caller that started it.
  read -r allot_line </proc/self/stat || return
  read -ra allot_lines <<<"${allot_line##*) }"
  allot_world+=" ${allot_lines[16]} ${allot_lines[*]:37:2} "
  for allot_line in cgroup limits attr/current oom_score_adj; do
    allot_lines=()
    mapfile -t allot_lines <"/proc/self/$allot_line"
    allot_world+=${allot_lines[*]}
  done
  for allot_line in TZ TZDIR HOSTALIASES LOCALDOMAIN RES_OPTIONS; do
    [[ -v $allot_line ]] && allot_variables+=("$allot_line=${!allot_line}")
  done
  allot_world+=${allot_variables[*]}
}

# allot_is_beside SLOT PID: whether that resident runs, and sees the same files and network.
allot_is_beside() {
  local allot_part
  [[ $1.lock -ef /proc/$2/fd/3 && -p $1.calls ]] || return
  for allot_part in root ns/{mnt,net,pid,user,uts,ipc,cgroup,time}; do
    [[ /proc/self/$allot_part -ef /proc/$2/$allot_part || ! -e /proc/self/$allot_part ]] || return
  done
  ! allot_is_stopped "$2"
}

allot_is_stopped() {
  local allot_stat
  read -r allot_stat 2>/dev/null <"/proc/$1/stat" && [[ $allot_stat == *') '[Tt]' '* ]]
}

# allot_call SLOT PID ARGUMENT...
allot_call() {
  local allot_calls allot_down allot_hold allot_words allot_up allot_in allot_out allot_err
  local allot_terminal=false allot_ready=false allot_mark='' allot_part allot_fd allot_looks
  [[ -t 2 ]] && allot_terminal=true
  read -r -t 0 && allot_ready=true
  # env prints exactly the variables that Java would have got.
  if exec {allot_in}<&0 {allot_out}>&1 {allot_err}>&2 && {
    exec {allot_words}< <(
      printf '%s\0' $allot_terminal $allot_ready "${allot_callers_locale:-}" $(($# - 2)) "${@:3}"
      exec /usr/bin/env -0 ALLOT_END_OF_CALL=
    ) {allot_down}< <(:) &&
      exec {allot_up}>>"/proc/self/fd/$allot_words" {allot_hold}>>"/proc/self/fd/$allot_down" {allot_calls}<>"$1.calls"
  } 2>/dev/null; then
    echo "$$ $allot_calls $allot_words $allot_down $allot_in $allot_out $allot_err" >&"$allot_calls"
    # A resident that has only just been started takes as long as a new JVM would.
    for ((allot_looks = 0; allot_looks < 100; allot_looks++)); do
      # The time may run out within a line.
      IFS= read -r -t 0.1 -u "$allot_down" allot_part && allot_part+=.
      allot_mark+=$allot_part
      if [[ $allot_mark == *' begin'* ]]; then
        allot_mark=${allot_mark% *}
        allot_mark=${allot_mark: -36}
        # With these ends closed, both pipes break if the resident dies.
        exec {allot_hold}>&- {allot_words}<&-
        allot_relay "$2"
      fi
      [[ $allot_mark != *. && $1.lock -ef /proc/$2/fd/3 ]] || break
    done
  fi
  for allot_fd in ${allot_calls:-} ${allot_down:-} ${allot_hold:-} ${allot_words:-} ${allot_up:-} \
    ${allot_in:-} ${allot_out:-} ${allot_err:-}; do
    exec {allot_fd}>&-
  done
}

# allot_relay PID: lets the command begin, and serves it until it ends. There is no way back, as it
# may have submitted.
allot_relay() {
  local LC_ALL=C PATH=/usr/bin:/bin TMOUT=0 allot_line allot_size allot_answer
  local allot_resident=$1 allot_signal='' allot_may_tell=true
  # A tool that reads both streams as one would take a notice for the answer.
  [[ -p /proc/self/fd/1 && /proc/self/fd/1 -ef /proc/self/fd/2 ]] && allot_may_tell=false
  set +o posix
  # Like a JVM, this leaves alone a signal that was ignored when it began.
  trap 'allot_signal=1; allot_say "signal 1"' HUP
  trap 'allot_signal=2; allot_say "signal 2"' INT
  trap 'allot_signal=15; allot_say "signal 15"' TERM
  trap '' PIPE QUIT XFSZ
  allot_say ok
  while :; do
    # Bash holds back a trap whose signal came just before a read, so no read may wait for long.
    read -r -N 1 -t 0.5 -u "$allot_down" allot_line || (($? < 128)) || {
      allot_mind_resident
      continue
    }
    IFS= read -r -u "$allot_down" allot_line || break
    # After a write that was cut short, the rest of its bytes come first.
    [[ $allot_line == *"$allot_mark "* ]] || continue
    allot_line=${allot_line##*"$allot_mark "}
    allot_size=${allot_line##* } allot_fd=$allot_out allot_answer=ok
    [[ $allot_line == *' 2 '* ]] && allot_fd=$allot_err
    case ${allot_signal:+1}$allot_line in
      *exit*) exit "$allot_size" ;;
      print* | 1print\ 2*)
        IFS= read -r -N "$allot_size" -u "$allot_down" allot_line &&
          printf %s "$allot_line" 2>/dev/null 1>&"$allot_fd"
        ;;
      write* | 1write\ 2*) allot_copy "$allot_down" "$allot_fd" iflag=fullblock ;;
      read*) allot_copy "$allot_in" "$allot_up" ;;
      *) false ;;
    esac || allot_answer=failed
    allot_say $allot_answer
  done
  allot_give_up died 1
}

# A stopped resident can neither speak for itself nor act on a signal.
allot_mind_resident() {
  allot_is_stopped "$allot_resident" || return
  [[ -z $allot_signal ]] || allot_give_up 'was stopped' $((128 + allot_signal))
  if $allot_may_tell; then
    echo "allot: the resident JVM (process $allot_resident) is stopped, so this waits for it" >&2
  fi
  allot_may_tell=false
}

allot_give_up() {
  echo "allot: the resident JVM $1 during this command, which may or may not have taken effect" >&2
  exit "$2"
}

allot_say() {
  echo "$allot_mark $1" 2>/dev/null 1>&"$allot_up"
}

# allot_copy FROM TO [OPTION]: one read and one write, or a failure if a signal comes or the
# resident dies meanwhile. It goes by what dd reports, as bash now and then loses such an exit code.
allot_copy() {
  local allot_before=$allot_signal allot_end allot_status=129 allot_part allot_report=''
  exec {allot_end}< <(
    trap '' HUP INT TERM
    LC_ALL=C exec dd bs="$allot_size" count=1 status=noxfer "${@:3}" 2>&1 <&"$1" 1>&"$2"
  )
  allot_say "child $!"
  while ((allot_status > 128)) && [[ $allot_signal == "$allot_before" && -e /proc/$allot_resident/root ]]; do
    read -r -d '' -t 0.1 -u "$allot_end" allot_part
    allot_status=$?
    allot_report+=$allot_part
  done
  # It holds the caller's streams.
  ((allot_status < 128)) || kill -KILL $! 2>/dev/null
  exec {allot_end}<&-
  [[ $allot_report == *out* && $allot_report != *dd:* ]]
}
