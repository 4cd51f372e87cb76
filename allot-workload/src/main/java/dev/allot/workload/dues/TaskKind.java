package dev.allot.workload.dues;

import static java.util.Objects.requireNonNullElse;

import dev.allot.workload.format.TaskStream;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.Workload.Group;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The tasks of one lane that ask the same of a peer.
 *
 * @param lane its node in the {@link WeightTree}
 * @param confined it is sent with {@code --no-suspend}, and so runs only within the sure share
 */
public record TaskKind(
    int lane, Needs needs, int firstMb, int lastMb, boolean confined, boolean preemptible) {
  /** The manual gives a task that declares no limit this part of its slots' memory. */
  private static final double DEFAULT_LIMIT = 0.75;

  /** What decides where a task can start. A limit of 0 stands for the default. */
  public record Needs(
      int slots, List<String> labels, Map<String, Integer> devices, int limitMb, boolean slowable) {
    public boolean fit(Group peer) {
      return peer.slots() >= slots
          && peer.labels().containsAll(labels)
          && peer.has(devices)
          && peer.memoryMbOrDefault() >= limitMb;
    }

    public boolean severalDevices() {
      return devices.values().stream().anyMatch(count -> count > 1);
    }

    /** A task takes the slots whose memory it declares. */
    public int widthOn(Group peer) {
      long eachMb = Math.max(1, peer.memoryMbOrDefault() / Math.max(1, peer.slots()));
      return Math.clamp(Math.ceilDiv(limitMb, eachMb), slots, Math.max(slots, peer.slots()));
    }

    /** How many such tasks the peer's slots and devices can hold. */
    public int mostOn(Group peer) {
      int tasks = peer.slots() / widthOn(peer);
      for (Map.Entry<String, Integer> need : devices.entrySet()) {
        tasks = Math.min(tasks, peer.devices().getOrDefault(need.getKey(), 0) / need.getValue());
      }
      return tasks;
    }

    public boolean sharesDevicesWith(Needs other) {
      return !Collections.disjoint(devices.keySet(), other.devices.keySet());
    }

    /** The slots that such tasks alone can fill. */
    public int usableOn(Group peer) {
      return fit(peer) ? peer.slots() - peer.slots() % widthOn(peer) : 0;
    }

    public double limitMbOn(Group peer) {
      return limitMb > 0
          ? limitMb
          : DEFAULT_LIMIT * (double) peer.memoryMbOrDefault() * slots / Math.max(1, peer.slots());
    }
  }

  static TaskKind of(Workload workload, TaskStream stream, int lane) {
    int limitMb = requireNonNullElse(workload.memoryLimitMb(stream), 0);
    return new TaskKind(
        lane,
        new Needs(
            stream.slotsOrDefault(),
            stream.needs(),
            stream.devices(),
            limitMb,
            workload.slowable(stream)),
        requireNonNullElse(stream.growsFromMb(), stream.memoryMbOrDefault()),
        stream.memoryMbOrDefault(),
        !stream.maySuspend(),
        stream.preemptible());
  }
}
