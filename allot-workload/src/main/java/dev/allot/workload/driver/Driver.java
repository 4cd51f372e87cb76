package dev.allot.workload.driver;

import java.util.List;

/**
 * A founded pool and a clock. The load is single-threaded: it calls these methods on one thread,
 * and every timer and answer must come back on that thread.
 *
 * <p>Peers are numbered from 0 in the order of the workload's groups. A number names a machine, and
 * outlives the incarnations that run on it.
 */
public interface Driver {
  /** True time, which no clock fault moves. Run records are stamped on the same scale. */
  long nowMicros();

  void afterMicros(long delayMicros, Runnable action);

  PeerEndpoint peer(int peer);

  /** The peer's listen address, as the list of members shows it. */
  String address(int peer);

  /** A command that prints the time in microseconds, and then computes for this much CPU time. */
  default List<String> computeCommand(long cpuMs) {
    String script =
        "echo ${EPOCHREALTIME//[!0-9]}; while read -r ns _ </proc/self/schedstat || exit; ((ns < $1));"
            + " do for ((i = 0; i < 100; i++)); do :; done; done";
    return List.of("bash", "-c", script, "compute", Long.toString(cpuMs * 1_000_000));
  }

  /** Asked for only when a fault needs them, so a driver that can make none may throw. */
  Machines machines();
}
