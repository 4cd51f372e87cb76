package dev.allot.sim.starts;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Prints the start waits of lanes within their shares, for each of the {@link Hardships}. It takes
 * minutes, so its name keeps it out of the suite. The properties are {@code rows}, a regular
 * expression, {@code seeds} and {@code workers}.
 */
class StartFigures {
  private static final String ROWS = System.getProperty("rows", ".*");
  private static final int SEEDS = Integer.getInteger("seeds", 3);
  private static final int WORKERS = Integer.getInteger("workers", 100);

  @Test
  void print() {
    main();
  }

  static void main() {
    System.out.println(
        "row                seed median    p99 longest | wide p99 longest | result p99 avoided"
            + " on victims share error   use");
    List<Runnable> runs =
        Hardships.all().entrySet().stream()
            .filter(row -> row.getKey().matches(ROWS))
            .flatMap(
                row ->
                    LongStream.rangeClosed(1, SEEDS)
                        .<Runnable>mapToObj(
                            seed -> () -> print(row.getKey(), row.getValue(), seed)))
            .toList();
    runs.parallelStream().forEach(Runnable::run);
  }

  private static void print(String name, Hardships.Hardship hardship, long seed) {
    StartLog.Figures figures = hardship.on(new Campus(seed, WORKERS));
    System.out.print(
        "%-20s %2d %6.0f %6.0f %7.0f | %8.0f %7.0f | %10.0f %7d %9.1f%% %10.1f%% %4.1f%%%n"
            .formatted(
                name,
                seed,
                figures.median(),
                figures.p99(),
                figures.longest(),
                figures.wideP99(),
                figures.wideLongest(),
                figures.resultP99(),
                figures.avoided(),
                100 * figures.onVictims(),
                100 * figures.shareError(),
                100 * figures.use()));
  }
}
