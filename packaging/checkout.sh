# shellcheck shell=bash
# Sourced with $root set to a checkout. prepare_build sets $build to an up-to-date build of it.
#
# A build lives in out/builds/FINGERPRINT and its code never changes, so rebuilding cannot disturb a
# running peer. The fingerprint covers contents, not times, so a copied tree keeps its build.

source "${root:?}/packaging/jdk.sh"
builds=$root/out/builds

list_sources() {
  find pom.xml allot-*/pom.xml allot-*/src/main conf packaging -type f -print0 2>/dev/null || true
}

fingerprint() (
  cd "$1" || exit
  list_sources | LC_ALL=C sort -z | xargs -0 cksum | cksum | tr ' ' -
)

# Changes with any edit or copy of the sources, and reads none of them. More arguments go to find.
list_changes() {
  find "$root"/{pom.xml,conf,packaging} "$root"/allot-*/{pom.xml,src/main} "$@" -printf '%i %s %C@\n' 2>/dev/null
}

remove_unused_builds() {
  local old
  find "$builds" -mindepth 1 -maxdepth 1 -type d -name '[0-9]*' -mmin +10 | while read -r old; do
    grep -qsFf <(echo "$old/") /proc/[0-9]*/cmdline || rm -rf "$old"
  done
}

# Builds a private copy of the sources, which leaves the checkout's target folders to Maven's user.
build_sources() (
  mkdir -p "$builds"
  exec 9>"$builds/lock"
  flock 9
  [[ -d $builds/$(fingerprint "$root") ]] && exit
  echo "allot: building, as the sources are new" >&2
  work=$builds/work
  rm -rf "$work"
  mkdir "$work"
  cd "$root" || exit
  list_sources | xargs -0 cp --parents -t "$work" mvnw .mvn/wrapper/maven-wrapper.properties
  cd "$work" || exit
  if ! JAVA_HOME=$ALLOT_JAVA_HOME ./mvnw -B -q -T4 -Dquick -Dmaven.test.skip package \
    >build.log 2>&1 </dev/null; then
    cat build.log >&2
    echo "allot: the build failed" >&2
    exit 1
  fi
  lib=allot-lab/target/allot/lib
  "$ALLOT_JAVA_HOME/bin/java" -cp "$lib/allot.jar" dev.allot.cli.training.LibraryJars "$lib"
  remove_unused_builds
  mv -T allot-lab/target/allot "$builds/$(fingerprint "$work")"
  rm -rf "$work"
)

# Tried once for each build. Without the caches, allot only starts and warms up more slowly.
train_build() (
  exec 9>"$builds/lock"
  flock 9
  [[ -e $build/training.log ]] && exit
  echo "allot: training the JVM on a small pool, once for this build" >&2
  "$root/packaging/train-cache" "$build" "$ALLOT_JAVA_HOME/bin/java" >"$builds/training.log" 2>&1 </dev/null 9>&- ||
    echo "allot: going on untrained; read $build/training.log, and delete it to try again" >&2
  mv "$builds/training.log" "$build"
)

prepare_build() {
  local changes seen name
  ALLOT_JAVA_HOME=$(require_jdk)
  export ALLOT_JAVA_HOME
  changes=$(set -o pipefail && list_changes -true | cksum) || changes=unknown
  if IFS=: read -r seen name 2>/dev/null <"$builds/last" && [[ $seen == "$changes" && -d $builds/$name ]]; then
    build=$builds/$name
    return
  fi
  # A file that has only just changed could change again and keep its time.
  [[ -z $(list_changes -newerct '2 seconds ago') ]] || changes=unknown
  until build=$builds/$(fingerprint "$root") && [[ -d $build ]]; do
    build_sources
  done
  if [[ $changes != unknown ]]; then
    echo "$changes:${build##*/}" 2>/dev/null >"$builds/last" || true
  fi
}
