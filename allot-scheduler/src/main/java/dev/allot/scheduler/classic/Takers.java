package dev.allot.scheduler.classic;

import static java.util.Objects.requireNonNullElse;

import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The lane parts at other owners that want slots. An offer goes to the earlier of two that are
 * drawn by lot, as owners that all chose the earliest by the same old news would all choose one.
 */
final class Takers {
  private static final int DRAWS = 4;

  /** Lots are drawn among the first of these stretches of deadlines that has a taker left. */
  private static final float[] STRETCHES = {
    -Deadlines.HEAD_START_MS, -Deadlines.MARGIN_MS, 0, Float.POSITIVE_INFINITY
  };

  private final Map<Shape, List<Taker>> byShape = new LinkedHashMap<>();

  /** Its count goes down as this owner passes it slots. */
  static final class Taker {
    final int shard;
    final float deadlineMs;
    int unmet;

    /** The tickets of all up to this one. */
    private double upTo;

    Taker(int shard, LanePartLoad.Want want) {
      this.shard = shard;
      deadlineMs = want.deadlineMs();
      unmet = want.slots();
    }
  }

  Takers(PoolLoad load, IntPredicate elsewhere) {
    load.shards()
        .forEach(
            (shard, laneParts) -> {
              if (elsewhere.test(shard)) {
                laneParts.forEach(each -> each.wants().forEach(want -> add(shard, want)));
              }
            });
    for (List<Taker> takers : byShape.values()) {
      takers.sort(Comparator.comparingDouble(taker -> taker.deadlineMs));
      double tickets = 0;
      for (Taker taker : takers) {
        tickets += Deadlines.pays(taker.deadlineMs) ? taker.unmet : 1;
        taker.upTo = tickets;
      }
    }
  }

  Set<Shape> shapes() {
    return byShape.keySet();
  }

  /** One that wants this shape, with a deadline after the one given and up to the other. */
  @Nullable Taker draw(Shape shape, float afterMs, float upToMs, RandomGenerator random) {
    List<Taker> takers = byShape.getOrDefault(shape, List.of());
    int from = count(takers, taker -> taker.deadlineMs, afterMs);
    for (float endMs : STRETCHES) {
      int to = count(takers, taker -> taker.deadlineMs, Math.min(endMs, upToMs));
      Taker drawn = to > from ? draw(takers, from, to, random) : null;
      if (drawn != null) {
        return drawn;
      }
      from = Math.max(from, to);
    }
    return null;
  }

  private static @Nullable Taker draw(
      List<Taker> takers, int from, int to, RandomGenerator random) {
    double low = from == 0 ? 0 : takers.get(from - 1).upTo;
    double tickets = takers.get(to - 1).upTo - low;
    Taker first = null;
    for (int draw = 0; draw < DRAWS; draw++) {
      double ticket = low + random.nextDouble() * tickets;
      Taker taker = takers.get(Math.min(to - 1, count(takers, each -> each.upTo, ticket)));
      if (taker.unmet > 0 && first != null) {
        return taker.deadlineMs < first.deadlineMs ? taker : first;
      }
      first = taker.unmet > 0 ? taker : first;
    }
    return first;
  }

  /** How many have a key up to the bound. Keys must rise along the list. */
  private static int count(List<Taker> takers, ToDoubleFunction<Taker> key, double bound) {
    int low = 0;
    for (int high = takers.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (key.applyAsDouble(takers.get(middle)) <= bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void add(int shard, LanePartLoad.Want want) {
    byShape
        .computeIfAbsent(requireNonNullElse(want.shape(), Shape.PLAIN), _ -> new ArrayList<>())
        .add(new Taker(shard, want));
  }
}
