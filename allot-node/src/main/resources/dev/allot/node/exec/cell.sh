# The first process of a cell. It keeps its privileges, so tasks cannot trace it, and it never
# reads a task's text: that is in task.sh, which runs only after DROP has given them up.
#
# Arguments: FOLDER MOUNTS GROUP DROP...
#   FOLDER  the cell's folder, as tasks see it
#   MOUNTS  a table of mounts to make; empty if the operator opted out of isolation
#   GROUP   the file that joins the memory cgroup; empty if there is none
#
# It prints its pid on the host when ready. Each line of input starts a task: a random mark, then
# any words that lower the task's priority. The task's output follows, then the mark, a three-digit
# exit code, and "+" if no process is left or "-" if the cell must go.
folder=$1 mounts=$2 group=$3
shift 3

set -e
umask 022
read -r host_pid _ </proc/self/stat
[ -z "$group" ] || echo 0 >"$group"
# When the machine runs out of memory, tasks die before the peer.
echo 500 2>/dev/null >/proc/self/oom_score_adj || :
[ -z "$mounts" ] || mount --no-mtab --all --fstab "$mounts"
# Lets a task under another account open /dev/stdout. Its failure to drop is the peer's fault.
chmod o+w /proc/self/fd/1
"$@" /bin/sh -c :
set +e
exec 2>&1
echo "$host_pid"

run_task() {
  # Opened afresh, so that flags such as O_NONBLOCK do not reach the next task.
  "$@" $lower /bin/sh "$folder/task.sh" </dev/null >/proc/self/fd/1 2>&1
}

report() {
  printf '%s%03d%s' "$mark" "$1" "$2"
}

if [ -z "$mounts" ]; then
  read -r mark lower || exit
  # With no namespace to die with, the process group dies when the peer's pipe closes.
  exec 3<&0
  ( (trap '' PIPE; read -r _ <&3; report 137 -; kill -s KILL 0) & )
  exec 3<&-
  run_task "$@"
  report $? -
  kill -s KILL 0
fi

while read -r mark lower; do
  run_task "$@"
  code=$?
  # Signal 0 only asks whether the namespace holds another process.
  if kill -0 -1 2>/dev/null; then report $code -; else report $code +; fi
done
