package dev.allot.workload.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that one client sends to one lane.
 *
 * @param memoryMb the most that each task really uses, in a simulation
 * @param growsFromMb what it uses at its start, if it grows evenly to {@code memoryMb} by its end
 * @param memoryLimitMb the limit that each task declares
 * @param suspend false if its tasks ask never to be suspended
 * @param resubmit the fraction of tasks sent a second time, with the same key, to another peer
 * @param watchWait its tasks count toward the start wait
 * @param devices how many each task needs of each kind
 * @param preemptible its tasks may be evicted, and run again
 * @param job the job that all its tasks belong to
 * @param machines each task runs on so many at once, with its slots, memory and devices on each
 */
public record TaskStream(
    String lane,
    Arrival arrival,
    Durations durationMs,
    double fromS,
    @Nullable Double toS,
    @Nullable Double onS,
    @Nullable Double offS,
    @Nullable Integer slots,
    List<String> needs,
    @Nullable Work work,
    @Nullable Integer memoryMb,
    @Nullable Integer growsFromMb,
    @Nullable Integer memoryLimitMb,
    @Nullable Boolean suspend,
    @Nullable String near,
    double resubmit,
    boolean watchWait,
    Map<String, Integer> devices,
    boolean preemptible,
    @Nullable String job,
    @Nullable Integer priority,
    @Nullable Integer machines) {
  private static final int DEFAULT_MEMORY_MB = 100;

  /** What a task does for its duration. */
  public enum Work {
    SLEEP,
    COMPUTE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public TaskStream {
    checkArgument(lane != null, "lane is missing");
    checkArgument(arrival != null, "arrival is missing");
    checkArgument(durationMs != null, "duration_ms is missing");
    checkArgument(fromS >= 0, "from_s must not be negative");
    checkArgument(toS == null || toS > fromS, "to_s must be after from_s");
    checkArgument((onS == null) == (offS == null), "on_s and off_s go together");
    checkArgument(onS == null || onS >= 0.001, "on_s must be 0.001 or more");
    checkArgument(offS == null || offS >= 0.001, "off_s must be 0.001 or more");
    checkArgument(slots == null || slots > 0, "slots must be 1 or more");
    checkArgument(
        machines == null || (machines > 0 && machines <= TaskRequest.MOST_MACHINES),
        "machines must be from 1 to %s",
        TaskRequest.MOST_MACHINES);
    checkArgument(resubmit >= 0 && resubmit <= 1, "resubmit must be from 0 to 1");
    checkArgument(memoryMb == null || memoryMb >= 0, "memory_mb must not be negative");
    int mostMb = requireNonNullElse(memoryMb, DEFAULT_MEMORY_MB);
    checkArgument(
        growsFromMb == null || (growsFromMb >= 0 && growsFromMb <= mostMb),
        "grows_from_mb must be from 0 to memory_mb");
    checkArgument(
        memoryLimitMb == null || memoryLimitMb >= Math.max(1, mostMb),
        "memory_limit_mb must be at least the %s MB that its tasks use",
        mostMb);
    checkArgument(near == null || !near.isEmpty(), "near must not be empty");
    needs = List.copyOf(requireNonNullElse(needs, List.of()));
    devices = DeviceCounts.checked(devices);
  }

  TaskStream asPreemptible() {
    return new TaskStream(
        lane,
        arrival,
        durationMs,
        fromS,
        toS,
        onS,
        offS,
        slots,
        needs,
        work,
        memoryMb,
        growsFromMb,
        memoryLimitMb,
        suspend,
        near,
        resubmit,
        watchWait,
        devices,
        true,
        job,
        priority,
        machines);
  }

  public int slotsOrDefault() {
    return slots == null ? 1 : slots;
  }

  public int machinesOrDefault() {
    return requireNonNullElse(machines, 1);
  }

  public int memoryMbOrDefault() {
    return requireNonNullElse(memoryMb, DEFAULT_MEMORY_MB);
  }

  public boolean computes() {
    return work == Work.COMPUTE;
  }

  /** A task that needs the label {@code gpu} holds one device for each of its slots. */
  public boolean holdsDevicesBySlot() {
    return needs.contains("gpu");
  }

  public boolean holdsDevices() {
    return holdsDevicesBySlot() || !devices.isEmpty();
  }

  public boolean maySuspend() {
    return !Boolean.FALSE.equals(suspend);
  }

  /** The spans in which it submits, in order, in a run of that length. */
  public List<Span> activeSpans(double runS) {
    long end = Workload.micros(toS == null ? runS : Math.min(toS, runS));
    long on = onS == null ? end : Workload.micros(onS);
    long off = offS == null ? 0 : Workload.micros(offS);
    List<Span> spans = new ArrayList<>();
    for (long from = Workload.micros(fromS); from < end; from += on + off) {
      spans.add(new Span(from, Math.min(end, from + on)));
    }
    return spans;
  }
}
