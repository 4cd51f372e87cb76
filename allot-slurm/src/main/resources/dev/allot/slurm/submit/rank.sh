# shellcheck shell=bash
# Becomes one rank of a step. The first word says whether MPI is barred, and the rest is the command.

export SLURM_TASK_PID=$$
allot_alone=$1
shift
# Slurm also looks in the working folder.
if [[ $1 != */* && -f $1 && -x $1 ]] && ! type -P -- "$1" >/dev/null; then
  set -- "./$1" "${@:2}"
fi
# Without Slurm's PMI, each rank of an MPI program would do all the work alone, and succeed.
if [[ -n $allot_alone ]] && command -p grep -qsaE 'libmpi(ch|_[a-z0-9_]+)?\.so' "$(type -P "$1")"; then
  echo "srun: error: $1 is an MPI program; start it with mpirun" >&2
  exit 1
fi
exec -- "$@"
