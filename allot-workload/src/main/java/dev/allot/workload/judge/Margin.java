package dev.allot.workload.judge;

import dev.allot.workload.report.Report;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the reading that came closest to its limit, or went furthest past it. */
final class Margin {
  private Report.@Nullable Closest closest;

  /** Takes a reading as a part of its limit, and says whether it is past it. */
  boolean exceeded(double ofLimit, Supplier<String> what) {
    if (closest == null || ofLimit > closest.ofLimit()) {
      closest = new Report.Closest(ofLimit, what.get());
    }
    return ofLimit > 1;
  }

  Report.@Nullable Closest closest() {
    return closest;
  }
}
