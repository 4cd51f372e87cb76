# shellcheck shell=bash
# Bash has read BASH_ENV before one of allot's scripts. A job must get the variables that it was
# given, which the kernel still has, and not that file's defaults once more.
if [[ -n ${BASH_ENV:-} ]]; then
  # The file may still be where allot's own settings come from.
  while IFS= read -r allot_given; do
    [[ $allot_given =~ ^(PWD$|JAVA_HOME$|ALLOT_|SBATCH_) ]] || declare +x "$allot_given"
  done <<<"$(compgen -e)"
  while IFS= read -r -d '' allot_given; do
    [[ $allot_given == PWD=* ]] || declare -x "$allot_given" || declare -x "${allot_given%%=*}" || :
  done 2>/dev/null </proc/$$/environ
fi
