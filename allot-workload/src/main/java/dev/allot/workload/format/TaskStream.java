package dev.allot.workload.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that one client sends to one lane.
 *
 * @param resubmit the fraction of tasks sent a second time, with the same key, to another peer
 * @param watchWait its tasks count toward the start wait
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
    double resubmit,
    boolean watchWait) {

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
    checkArgument(resubmit >= 0 && resubmit <= 1, "resubmit must be from 0 to 1");
    needs = List.copyOf(requireNonNullElse(needs, List.of()));
  }

  public int slotsOrDefault() {
    return slots == null ? 1 : slots;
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
