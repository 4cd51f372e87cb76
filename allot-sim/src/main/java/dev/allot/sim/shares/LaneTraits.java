package dev.allot.sim.shares;

import static java.util.stream.Collectors.joining;

import dev.allot.workload.format.LanePaths;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.List;

/** Names in a few words what makes a lane hard to serve. */
final class LaneTraits {
  private LaneTraits() {}

  static String of(Workload workload, String lane) {
    boolean capped =
        workload.caps().keySet().stream().anyMatch(node -> LanePaths.within(lane, node));
    return workload.streams().stream()
            .filter(stream -> stream.lane().equals(lane))
            .map(stream -> of(workload, stream))
            .collect(joining(" + "))
        + (capped ? ", capped" : "");
  }

  private static String of(Workload workload, TaskStream stream) {
    List<String> traits = new ArrayList<>();
    traits.add(
        stream.arrival().perS() != null
            ? "trickle"
            : stream.arrival().burst() != null ? "bursts" : "backlog");
    if (stream.fromS() > 0 || stream.onS() != null) {
      traits.add("waking");
    }
    if (stream.slotsOrDefault() > 1) {
      traits.add(stream.slotsOrDefault() + "-slot");
    }
    if (stream.memoryLimitMb() != null) {
      traits.add(stream.memoryLimitMb() / 1024 + "GiB");
    }
    traits.addAll(stream.needs());
    stream.devices().forEach((kind, count) -> traits.add(kind + "=" + count));
    if (!stream.maySuspend()) {
      traits.add("no-suspend");
    } else if (!workload.slowable(stream) && !stream.holdsDevices()) {
      traits.add("never-slowed");
    }
    return String.join(" ", traits);
  }
}
