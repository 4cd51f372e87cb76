package dev.allot.workload.judge;

import dev.allot.workload.format.Span;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the longest that a lane, with a task on its way in, had none accepted and none started. */
final class Stalls {
  private static final class Lane {
    /** Disjoint spans, in order, in which some task waited to be accepted. */
    final List<Span> asking = new ArrayList<>();

    final LongArrayList progress = new LongArrayList();
  }

  private final Map<String, Lane> lanes = new HashMap<>();

  /** Tasks must come in the order in which they were made. */
  void asked(String path, long fromMicros, long toMicros) {
    List<Span> asking = lane(path).asking;
    if (!asking.isEmpty() && fromMicros <= asking.getLast().toMicros()) {
      Span last = asking.removeLast();
      asking.add(new Span(last.fromMicros(), Math.max(last.toMicros(), toMicros)));
    } else {
      asking.add(new Span(fromMicros, toMicros));
    }
  }

  void progressed(String path, long atMicros) {
    lane(path).progress.add(atMicros);
  }

  long longestMicros(Span bounds) {
    return lanes.values().stream().mapToLong(lane -> longest(lane, bounds)).max().orElse(0);
  }

  private static long longest(Lane lane, Span bounds) {
    LongArrayList progress = lane.progress;
    LongArrays.unstableSort(progress.elements(), 0, progress.size());
    long longest = 0;
    int next = 0;
    for (Span asking : lane.asking) {
      long since = Math.max(asking.fromMicros(), bounds.fromMicros());
      long until = Math.min(asking.toMicros(), bounds.toMicros());
      for (; next < progress.size() && progress.getLong(next) < until; next++) {
        longest = Math.max(longest, progress.getLong(next) - since);
        since = Math.max(since, progress.getLong(next));
      }
      longest = Math.max(longest, until - since);
    }
    return longest;
  }

  private Lane lane(String path) {
    return lanes.computeIfAbsent(path, _ -> new Lane());
  }
}
