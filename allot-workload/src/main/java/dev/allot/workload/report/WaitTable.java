package dev.allot.workload.report;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Start waits through faults, a row for each workload. Each cell is the worst of its runs. */
public final class WaitTable {
  public static final String HEAD =
      cells(
              "worst lane, ms",
              "healthy",
              "first 5 s",
              "from then",
              "",
              "orders",
              "shard",
              "owner",
              "last start")
          + "\n"
          + cells("", "p99", "p99", "p99", "longest", "in doubt", "lost", "moves", "there, s");

  private WaitTable() {}

  public static String row(String name, Collection<Report> reports) {
    List<FaultWaits> runs = reports.stream().map(Report::faultWaits).toList();
    List<FaultWaits.AfterFault> faults =
        runs.stream().flatMap(run -> run.afterFaults().stream()).toList();
    List<Long> failed =
        reports.stream()
            .filter(report -> !report.violations().isEmpty())
            .map(Report::seed)
            .toList();
    return cells(
            name,
            worst(
                runs.stream().map(FaultWaits::healthy).filter(Objects::nonNull),
                FaultWaits.Waits::p99Ms),
            worst(
                faults.stream().map(FaultWaits.AfterFault::waits).filter(Objects::nonNull),
                FaultWaits.Waits::p99Ms),
            worst(
                runs.stream().map(FaultWaits::faulty).filter(Objects::nonNull),
                FaultWaits.Waits::p99Ms),
            worst(
                runs.stream()
                    .flatMap(run -> Stream.of(run.healthy(), run.faulty()))
                    .filter(Objects::nonNull),
                FaultWaits.Waits::longestMs),
            worst(runs.stream().map(FaultWaits::ordersInDoubt), FaultWaits.Apart::tasks),
            worst(runs.stream().map(FaultWaits::shardLost), FaultWaits.Apart::tasks),
            worst(
                runs.stream().map(FaultWaits::ownerMoves).filter(Objects::nonNull),
                Integer::doubleValue),
            worst(faults.stream(), FaultWaits.AfterFault::lastStartThereS))
        + (failed.isEmpty() ? "" : "  VIOLATIONS with seeds " + failed);
  }

  private static <T> String worst(Stream<T> figures, ToDoubleFunction<T> value) {
    OptionalDouble most = figures.mapToDouble(value).max();
    return most.isEmpty() ? "-" : String.format(Locale.ROOT, "%,.0f", most.getAsDouble());
  }

  private static String cells(String name, String... figures) {
    return "%-22s".formatted(name)
        + Arrays.stream(figures).map("%11s"::formatted).collect(Collectors.joining());
  }
}
