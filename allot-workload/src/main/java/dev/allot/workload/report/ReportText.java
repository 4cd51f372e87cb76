package dev.allot.workload.report;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A report as a table for people. */
public final class ReportText {
  private static final int LANES_SHOWN = 12;
  private static final int FAULTS_SHOWN = 12;

  private final StringBuilder text = new StringBuilder();
  private final Report report;

  private ReportText(Report report) {
    this.report = report;
  }

  public static String render(Report report) {
    ReportText page = new ReportText(report);
    page.addFigures();
    page.addFaultWaits();
    page.addCounts();
    page.addIdleSlots();
    page.addLanes();
    page.addJobs();
    page.addVerdict();
    return page.text.toString();
  }

  private void addFigures() {
    line("%d peers, seed %d, window of %.0f s%n", report.peers(), report.seed(), report.windowS());
    line("%-34s %12s %12s", "", "pool", "ideal");
    compare("start wait p50", f -> number("%.2f ms", f.startWaitP50Ms()));
    compare("start wait p99", f -> number("%.2f ms", f.startWaitP99Ms()));
    compare("  in the worst lane", f -> number("%.2f ms", worstLaneP99(f)));
    compare("start wait, longest", f -> number("%.2f ms", f.startWaitMaxMs()));
    compare("  tasks watched", f -> f.watchedTasks() == 0 ? "-" : "" + f.watchedTasks());
    compare("worst share error", f -> percent(f.worstShareError()));
    compare("  lanes due 20 slots or more", f -> percent(f.worstShareError20()));
    compare("  crediting tasks as they finish", f -> percent(f.worstShareErrorAtFinish()));
    compare("  lanes backlogged", f -> "" + f.backloggedLanes());
    compare("utilisation", f -> percent(f.utilisation()));
    Report.WithRunsLostLater lenient = report.withRunsLostLater();
    if (lenient != null) {
      line("counting %,d runs lost after the window", lenient.runs());
      row("  worst share error", percent(lenient.worstShareError()));
      row("  utilisation", percent(lenient.utilisation()));
    }
    compare("time to share, median", f -> number("%.1f s", f.timeToShareP50S()));
    compare("time to share, worst", f -> number("%.1f s", f.timeToShareS()));
    row("tasks ever slowed", percent(report.suspension().slowedTasks()));
    row("tasks ever suspended", percent(report.suspension().suspendedTasks()));
    row("longest pause", "%.1f s", report.suspension().longestPauseS());
    row("tasks a second", "%.1f", report.tasksPerS());
    row("accept p99", "%.2f ms", report.acceptP99Ms());
    row("accept, longest", "%.2f ms", report.acceptMaxMs());
    row("longest stall", "%.2f s", report.longestStallS());
    row("holdings back after the fault", "%.1f s", report.recovery().holdingsBackS());
    row("holdings back after removal", "%.1f s", report.recovery().holdingsBackFromRemovalS());
    row("CPU a task", "%.3f ms", report.cpuMsPerTask());
    if (report.peerRssMb() != null) {
      row("peer memory, median", "%.0f MB", report.peerRssMb().median());
      row("peer memory, largest", "%.0f MB", report.peerRssMb().max());
    }
    row("clock uncertainty", "%.2f ms", report.clockUncertaintyMs());
  }

  private void addFaultWaits() {
    FaultWaits waits = report.faultWaits();
    if (waits.faulty() == null) {
      return;
    }
    line(
        "%n%-34s %8s %9s %9s %9s",
        "start wait in the worst lane, ms", "tasks", "p50", "p99", "longest");
    addWaits("before the first fault", waits.healthy());
    addWaits("from then on", waits.faulty());
    waits.afterFaults().stream()
        .limit(FAULTS_SHOWN)
        .forEach(
            after ->
                addWaits(
                    "  5 s from " + after.fault() + number(" at %.0f s", after.atS()),
                    after.waits()));
    addApart("apart: orders in doubt", waits.ordersInDoubt());
    addApart("apart: shard lost three seats", waits.shardLost());
  }

  private void addWaits(String name, FaultWaits.@Nullable Waits waits) {
    if (waits != null) {
      line(
          "%-34s %8d %9.1f %9.1f %9.1f",
          name, waits.tasks(), waits.p50Ms(), waits.p99Ms(), waits.longestMs());
    }
  }

  private void addApart(String name, FaultWaits.Apart apart) {
    line("%-34s %8d %29s", name, apart.tasks(), number("%.1f", apart.longestMs()));
  }

  private void addCounts() {
    line(
        "%naccepted %,d, results %,d (%,d cancelled at the end), never accepted %,d",
        report.accepted(), report.results(), report.cancelled(), report.unaccepted());
    line(
        "lost %,d, duplicate results %,d, double charges %,d",
        report.lost(), report.duplicateResults(), report.doubleCharges());
    Report.RepeatRuns repeats = report.repeatRuns();
    line(
        "repeat runs %,d: peer crashed %,d, removed %,d, left %,d, evicted %,d, no cause %,d",
        repeats.total(),
        repeats.crashed(),
        repeats.removed(),
        repeats.left(),
        repeats.evicted(),
        repeats.noCause());
    line(
        "peers removed %,d, of them untouched by the workload's faults %,d",
        report.recovery().removedPeers(), report.recovery().removedWithoutFault());
  }

  private void addIdleSlots() {
    Report.IdleSlotSeconds idle = report.idleSlotSeconds();
    line(
        "%nidle slot-seconds: hand-over %,.0f, gathering %,.0f, memory pause %,.0f, debtor %,.0f,",
        idle.handOver(), idle.gathering(), idle.memoryPause(), idle.debtor());
    line(
        "  no-suspend %,.0f, full CPU %,.0f, sick peer %,.0f, unexplained %,.0f",
        idle.noSuspend(), idle.fullCpu(), idle.sickPeer(), idle.unexplained());
  }

  private void addLanes() {
    line(
        "%n%-24s %9s %9s %8s %9s %9s %15s %21s",
        "lanes furthest from due",
        "due",
        "served",
        "excused",
        "error",
        "at finish",
        "slowdown p50/99",
        "wait p50/99, ms");
    report.lanes().stream()
        .sorted(
            Comparator.comparing((LaneShare lane) -> !lane.backlogged())
                .thenComparingDouble(lane -> -Math.abs(lane.error())))
        .limit(LANES_SHOWN)
        .forEach(this::addLane);
  }

  private void addLane(LaneShare lane) {
    line(
        "%-24s %9.2f %9.2f %8.2f %+8.2f%% %+8.2f%% %15s %21s%s",
        lane.lane(),
        lane.dueSlots(),
        lane.servedSlots(),
        lane.excusedSlots(),
        100 * lane.error(),
        100 * lane.errorAtFinish(),
        number("%.2f", lane.slowdownP50()) + " / " + number("%.2f", lane.slowdownP99()),
        number("%.1f", lane.startWaitP50Ms()) + " / " + number("%.1f", lane.startWaitP99Ms()),
        lane.limitedByCpu() ? "  in starts" : lane.backlogged() ? "" : "  no backlog");
  }

  private void addJobs() {
    Map<String, List<Report.Burst>> byLane =
        report.jobs().stream()
            .collect(Collectors.groupingBy(Report.Burst::lane, TreeMap::new, Collectors.toList()));
    if (!byLane.isEmpty()) {
      line("%n%-24s %9s %9s %9s %9s", "jobs", "sent", "finished", "mean, s", "longest");
    }
    for (List<Report.Burst> jobs : byLane.values().stream().limit(LANES_SHOWN).toList()) {
      DoubleSummaryStatistics times =
          jobs.stream()
              .flatMap(job -> Stream.ofNullable(job.finishS()))
              .mapToDouble(seconds -> seconds)
              .summaryStatistics();
      line(
          "%-24s %9d %9d %9.1f %9.1f",
          jobs.getFirst().lane(),
          jobs.size(),
          times.getCount(),
          times.getAverage(),
          Math.max(0, times.getMax()));
    }
  }

  private void addVerdict() {
    text.append('\n');
    Report.Closest closest = report.windows().closest();
    if (closest != null) {
      line(
          "Of %,d ten-minute windows, the worst reading is %.2f of its limit: %s.",
          report.windows().judgedWindows(), closest.ofLimit(), closest.what());
    }
    report.notes().forEach(note -> line("Note: %s", note));
    if (report.violations().isEmpty()) {
      line("No violations.");
    }
    for (Violation violation : report.violations()) {
      line("VIOLATION of %s: %s (%,d)", violation.promise(), violation.what(), violation.count());
      violation.records().forEach(record -> line("  %s", record));
    }
  }

  private void compare(String name, Function<Figures, String> cell) {
    String pool = cell.apply(report.figures());
    String ideal = cell.apply(report.ideal());
    if (!pool.equals("-") || !ideal.equals("-")) {
      line("%-34s %12s %12s", name, pool, ideal);
    }
  }

  private void row(String name, String format, @Nullable Double value) {
    if (value != null) {
      row(name, number(format, value));
    }
  }

  private void row(String name, String cell) {
    line("%-34s %12s", name, cell);
  }

  @FormatMethod
  private void line(String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }

  private static @Nullable Double worstLaneP99(Figures figures) {
    return figures.worstLaneWait() == null ? null : figures.worstLaneWait().startWaitP99Ms();
  }

  private static String percent(@Nullable Double fraction) {
    return number("%.2f%%", fraction == null ? null : 100 * fraction);
  }

  private static String number(String format, @Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, format, value);
  }
}
