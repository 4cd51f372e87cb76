# shellcheck shell=bash
# Is scontrol in a task on several machines. It lists their names, and leaves all else to another.

allot_list=${3:-$SLURM_JOB_NODELIST}
if [[ ${1:-} == show && ${2:-} == hostname* && $allot_list != *[* ]]; then
  echo "${allot_list//,/$'\n'}"
  exit
fi
PATH=${PATH//"${0%/*}:"/} exec scontrol "$@"
