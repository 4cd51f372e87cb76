# shellcheck shell=bash
# Bash has read BASH_ENV before one of allot's scripts. A job must get the variables that it was
# given, which the kernel still has, and not that file's defaults once more.
if [[ -n ${BASH_ENV:-} ]]; then
  for allot_given in $(compgen -e -X PWD); do
    declare +x "$allot_given"
  done
  while IFS= read -r -d '' allot_given; do
    [[ $allot_given == PWD=* ]] || declare -x "$allot_given" || declare -x "${allot_given%%=*}" || :
  done 2>/dev/null </proc/$$/environ
fi
