#!/bin/bash
# A prototype: tries ways to put peers before their tasks, by patching a running pool.
# Needs root, cgroup v1 and gcc, and a mount namespace with a /var/tmp of its own.
#
# usage: priority-designs.sh BUILD shared|pinned FIRST_CORE POOL_CORES SAMPLES DESIGN...
# A design is words from the list below, joined by +. The client gets the core after the pool's.
build=$1 layout=$2 first=$3 cores=$4 samples=$5
shift 5
work=$(mktemp -d)
export XDG_STATE_HOME=$work
groups=/sys/fs/cgroup/cpu/designs-$$
client=$((first + cores)) each=$((cores / 3))
gcc -O2 -static -o "$work/sched" -x c - <<'C'
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* sched POLICY NICE SLICE_US, then -p THREAD... or JOIN_FILE|- COMMAND... */
int main(int count, char **words) {
  struct { uint32_t size, policy; uint64_t flags; int32_t nice, priority; uint64_t slice, a, b; }
      wanted = {48, atoi(words[1]), 0, atoi(words[2]), 0, atol(words[3]) * 1000};
  if (!strcmp(words[4], "-p")) {
    for (int i = 5; i < count; i++) syscall(SYS_sched_setattr, atoi(words[i]), &wanted, 0);
    return 0;
  }
  if (strcmp(words[4], "-")) {
    FILE *join = fopen(words[4], "w");
    if (!join || fputs("0", join) < 0 || fclose(join)) return 1;
  }
  return syscall(SYS_sched_setattr, 0, &wanted, 0) || execvp(words[5], words + 5);
}
C

apply() {
  local design=$1 index=$2 folder=$work/allot/pool/peer-$2 policy=0 nice=0 slice=0 join=- setup=:
  local pid threads word child group=$groups-$2
  pid=$(cat "$folder/pid")
  threads=$(ls "/proc/$pid/task")
  if [[ $layout == pinned ]]; then
    taskset -acp "$((first + index * each))-$((first + index * each + each - 1))" "$pid" >/dev/null
  fi
  for word in ${design//+/ }; do
    case $word in
      idle) policy=5 ;;
      batch) policy=3 ;;
      nice) nice=19 ;;
      long) slice=100000 ;;
      auto) setup='echo 19 >/proc/self/autogroup' ;;
      # The designs that follow share their group among the host's peers.
      host) group=$groups-0 ;;
      tasks) mkdir -p "$group" && join=$group/tasks ;;
      light) echo 2 >"$group/cpu.shares" ;;
      idlegroup) echo 1 >"$group/cpu.idle" ;;
      together) mkdir -p "$group" && echo "$pid" >"$group/cgroup.procs" ;;
      nested)
        mkdir -p "$group"/{peer,cells}
        echo 1 >"$group/cells/cpu.idle"
        echo "$pid" >"$group/peer/cgroup.procs"
        join=$group/cells/tasks
        ;;
      raise) echo -20 >"/proc/$pid/autogroup" && "$work/sched" 0 -20 0 -p $threads ;;
      short) "$work/sched" 0 "$(cut -d' ' -f19 "/proc/$pid/stat")" 300 -p $threads ;;
      realtime) chrt -a -r -p 1 "$pid" ;;
    esac
  done
  sed -i "s|^  \"\$@\" /bin/sh \"\$folder/task.sh\"|$work/sched $policy $nice $slice $join &|
    s|^umask 022|&; $setup|" "$folder/data/tasks/cell.sh"
  # The spare cell has read the old script.
  for child in $(cat "/proc/$pid"/task/*/children); do
    grep -qa unshare "/proc/$child/cmdline" && kill -KILL "$child"
  done
}

for design; do
  # Shared: a spinner on every core, and slots to spare. Pinned: a slot a core, and one left free.
  if [[ $layout == pinned ]]; then slots=$each spinners=$((cores - 1)); else slots=$((each + 1)) spinners=$cores; fi
  [[ $design == quiet ]] && spinners=0
  eval "$(taskset -c "$first-$((client - 1))" "$build/bin/allot" up --peers 3 --slots "$slots" 2>/dev/null)"
  sleep 1
  for index in 0 1 2; do apply "$design" "$index"; done
  taskset -c "$client" "$build/bin/allot" submit --lane interactive --array 0-999 --job warm --wait -- true &>/dev/null
  result=$(taskset -c "$client" "$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1 -cp "$build/lib/allot.jar" \
    dev.allot.bench.commands.BusyBenchmark "$spinners" 20000000 "$samples" 2>&1)
  echo "$design $(grep -oE '[0-9]+\.[0-9]\b' <<<"$result" | head -4 | xargs)"
  "$build/bin/allot" down &>/dev/null
  sleep 0.5
  find "$groups"-* -depth -type d -delete 2>/dev/null
done
rm -rf "$work"
