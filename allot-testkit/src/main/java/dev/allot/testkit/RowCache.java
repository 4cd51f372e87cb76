package dev.allot.testkit;

import dev.allot.env.Mutation;
import dev.allot.env.Store;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which of a store's rows are in memory. All are, until a test says otherwise. */
public final class RowCache {
  private static final double MISS_CHANCE = 0.3;
  private static final int MOST_WARMED = 500;
  private static final long QUICKEST_MICROS = 200;
  private static final long SLOWEST_MICROS = 10_000;
  private static final int FRAMES_OF_THE_STORE = 4;
  private static final int FRAMES_SHOWN = 9;

  private final Set<byte[]> cold = new TreeSet<>(Arrays::compareUnsigned);
  private final Set<byte[]> warmed = new TreeSet<>(Arrays::compareUnsigned);
  private final Set<String> waits = new TreeSet<>();
  private @Nullable SplittableRandom random;

  /** From now on any read may miss, and then takes up to 10 ms. */
  public void missAtRandom(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Where the loop has waited for the disk. */
  public Set<String> waits() {
    return waits;
  }

  void drop(List<Store.Row> rows) {
    rows.forEach(row -> cold.add(row.key()));
  }

  boolean misses(Store.Read read, List<Store.Row> rows) {
    return anyCold(rows)
        || (random != null && !warmed.contains(read.from()) && random.nextDouble() < MISS_CHANCE);
  }

  void warm(Store.Read read, List<Store.Row> rows) {
    if (warmed.size() == MOST_WARMED) {
      warmed.clear();
    }
    warmed.add(read.from());
    load(rows);
  }

  long readMicros() {
    return random == null ? QUICKEST_MICROS : random.nextLong(QUICKEST_MICROS, SLOWEST_MICROS);
  }

  void await(List<Store.Row> rows) {
    if (anyCold(rows)) {
      waits.add(
          StackWalker.getInstance()
              .walk(
                  frames ->
                      frames
                          .skip(FRAMES_OF_THE_STORE)
                          .limit(FRAMES_SHOWN)
                          .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                          .collect(Collectors.joining(" < "))));
      load(rows);
    }
  }

  private void load(List<Store.Row> rows) {
    rows.forEach(row -> cold.remove(row.key()));
  }

  void written(List<Mutation> mutations) {
    if (!cold.isEmpty()) {
      mutations.forEach(mutation -> cold.remove(mutation.key()));
    }
  }

  private boolean anyCold(List<Store.Row> rows) {
    return !cold.isEmpty() && rows.stream().anyMatch(row -> cold.contains(row.key()));
  }
}
