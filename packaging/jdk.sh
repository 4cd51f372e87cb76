# shellcheck shell=bash
# Sourced by the launcher and by CI. require_jdk prints the folder of a JDK 25 or newer.

jdk_cache=${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/allot/jdk-25

is_suitable_jdk() {
  [[ -x $1/bin/javac && -r $1/release ]] || return 1
  [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25))
}

find_jdk() {
  local candidate
  for candidate in "${ALLOT_JAVA_HOME:-}" "${JAVA_HOME:-}" "$jdk_cache/lib/jvm" /usr/lib/jvm/* \
    /opt/java/* /opt/*jdk* ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if is_suitable_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  candidate=$(readlink -f "$(command -v javac)") || return 1
  is_suitable_jdk "${candidate%/bin/javac}" && echo "${candidate%/bin/javac}"
}

# Only managers that install into a folder without root are used unasked.
install_jdk() (
  manager=$(command -v micromamba || command -v mamba || command -v conda) || exit 1
  mkdir -p "${jdk_cache%/*}"
  exec 9>"$jdk_cache.lock"
  flock 9
  is_suitable_jdk "$jdk_cache/lib/jvm" && exit
  echo "allot: no JDK 25 found; installing one into $jdk_cache" >&2
  "$manager" create -q -y -p "$jdk_cache" --override-channels -c conda-forge 'openjdk=25' \
    >&2 </dev/null
)

install_advice() {
  if command -v dnf >/dev/null; then
    echo "sudo dnf install java-25-openjdk-devel"
  elif apt-cache show openjdk-25-jdk-headless >/dev/null 2>&1; then
    echo "sudo apt-get install openjdk-25-jdk-headless"
  else
    echo "mkdir -p '$jdk_cache/lib/jvm' && curl -fL" \
      "https://api.adoptium.net/v3/binary/latest/25/ga/linux/$(uname -m | sed s/x86_64/x64/)/jdk/hotspot/normal/eclipse" \
      "| tar xz --strip-components=1 -C '$jdk_cache/lib/jvm'"
  fi
}

require_jdk() {
  find_jdk && return
  install_jdk && find_jdk && return
  echo "allot: needs a JDK 25 or newer. Set JAVA_HOME to one, or install one with:" >&2
  echo "  $(install_advice)" >&2
  return 1
}
