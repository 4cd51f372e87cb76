package dev.allot.scheduler.classic;

import com.google.common.collect.Multiset;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.ShapeDemand;
import dev.allot.task.Shape;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A lane part's waiting tasks, by shape, as last read, and the slots that they could use. */
final class Lines {
  /** Gossip tells of this many of its shapes. */
  static final int SHAPES_TOLD = 4;

  /** A trickle of other tasks waits only for moments, so it is remembered. */
  private static final long MIXED_FOR_MS = 30_000;

  private final Supplier<Ring> ring;
  private List<Backlog.Line> lines = List.of();
  private long mixedUntilMs = Long.MIN_VALUE;

  Lines(Supplier<Ring> ring) {
    this.ring = ring;
  }

  /** Keeps those that some peer fits and the cap admits. The others are no demand. */
  void read(List<Backlog.Line> all, int cap, long nowMs) {
    mixedUntilMs = all.size() > 1 ? nowMs + MIXED_FOR_MS : mixedUntilMs;
    lines = all;
    for (Backlog.Line line : all) {
      if (!canStart(line, cap)) {
        lines = all.stream().filter(each -> canStart(each, cap)).toList();
        return;
      }
    }
  }

  private boolean canStart(Backlog.Line line, int cap) {
    Ring.Fit fit = fit(line);
    return fit.peers() > 0 && fit.width() <= cap;
  }

  Backlog.@Nullable Line of(Shape shape) {
    return lines.stream().filter(line -> line.shape().equals(shape)).findFirst().orElse(null);
  }

  List<Backlog.Line> all() {
    return lines;
  }

  boolean isEmpty() {
    return lines.isEmpty();
  }

  /** Whether tasks of several shapes have lately waited. */
  boolean mixed(long nowMs) {
    return mixedUntilMs > nowMs;
  }

  Ring.Fit fit(Backlog.Line line) {
    return ring.get().fit(line.shape());
  }

  int width(Backlog.Line line) {
    return fit(line).width();
  }

  int widestSlots(Predicate<Shape> which) {
    int widest = 0;
    for (Backlog.Line line : lines) {
      widest = Math.max(widest, which.test(line.shape()) ? width(line) : 0);
    }
    return widest;
  }

  long slots(Predicate<Shape> which) {
    long slots = 0;
    for (Backlog.Line line : lines) {
      slots += which.test(line.shape()) ? line.tasks() * width(line) : 0;
    }
    return slots;
  }

  long demand() {
    long demand = 0;
    for (Backlog.Line line : lines) {
      demand += demandOf(line);
    }
    return demand;
  }

  /** The demand that not every slot can meet, with the slots that are {@code held}. */
  List<ShapeDemand> specialDemand(Multiset<Shape> held) {
    Map<Shape, Long> byShape = new LinkedHashMap<>();
    held.forEachEntry((shape, slots) -> byShape.put(shape, (long) slots));
    lines.forEach(line -> byShape.merge(line.shape(), demandOf(line), Long::sum));
    return byShape.entrySet().stream()
        .filter(
            entry -> confined(entry.getKey()) || !ring.get().fit(entry.getKey()).usable().even())
        .sorted(
            Map.Entry.<Shape, Long>comparingByKey(Comparator.comparing(this::confined))
                .thenComparing(Map.Entry.comparingByValue())
                .reversed())
        .limit(SHAPES_TOLD)
        .map(each -> new ShapeDemand(each.getKey(), each.getValue(), held.count(each.getKey())))
        .toList();
  }

  private boolean confined(Shape shape) {
    return shape.pinned() || ring.get().fit(shape).scarce();
  }

  private long demandOf(Backlog.Line line) {
    Ring.Fit fit = fit(line);
    return Math.min(line.tasks() * fit.width(), fit.slots());
  }
}
