package dev.allot.workload.judge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.dues.Layout;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.Findings;
import dev.allot.workload.history.History;
import dev.allot.workload.report.Figures;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The fairness promise, which covers any ten minutes in which the network is healthy. */
final class FairnessCheck {
  static final double LIMIT = 0.05;

  /** The stricter reading is promised only where the ideal does this well by it. */
  private static final double IDEAL_AT_FINISH = 0.03;

  /** Stale demand is what the fair order is built to bear, so lag up to this excuses nothing. */
  private static final long MOST_GOSSIP_LAG_MS = 2_000;

  private final Layout layout;
  private final Excuses excuses;
  private final Trickles trickles;
  private final Findings findings;
  private final Margin margin;

  FairnessCheck(
      Layout layout, Excuses excuses, Trickles trickles, Findings findings, Margin margin) {
    this.excuses = excuses;
    this.trickles = trickles;
    this.layout = layout;
    this.findings = findings;
    this.margin = margin;
  }

  /** The windows that the promise covers. One begins at each second. */
  static List<Span> windows(History history) {
    Workload workload = history.workload();
    return IntStream.rangeClosed(0, (int) Math.floor(workload.runS() - Workload.FULL_WINDOW_S))
        .mapToObj(s -> new Span(Workload.micros(s), Workload.micros(s + Workload.FULL_WINDOW_S)))
        .filter(window -> healthy(history, window))
        .toList();
  }

  private static boolean healthy(History history, Span window) {
    boolean lagIsLong =
        history.workload().faults().stream()
            .filter(fault -> fault.kind() == Fault.Kind.GOSSIP_LAG)
            .anyMatch(fault -> requireNonNull(fault.ms()) > MOST_GOSSIP_LAG_MS);
    return history.strikes().stream()
        .filter(strike -> strike.span().overlaps(window))
        .map(History.Strike::kind)
        .noneMatch(
            kind -> kind == Fault.Kind.SPLIT || (kind == Fault.Kind.GOSSIP_LAG && lagIsLong));
  }

  /** Names each lane once, for its worst window, and returns those windows. */
  List<Report.WorstWindow> check(Stream<List<LaneWindow>> windows) {
    Map<Integer, LaneWindow> worst = new TreeMap<>();
    Map<Integer, Double> leastPart = new HashMap<>();
    Map<Integer, LaneWindow> starved = new TreeMap<>();
    windows
        .flatMap(List::stream)
        .filter(lane -> !hasGangs(lane.node()))
        .forEach(
            lane -> {
              worst.merge(
                  lane.node(), lane, (one, other) -> ofLimit(other) > ofLimit(one) ? other : one);
              if (hasBacklog(lane) && lane.due() > 0) {
                leastPart.merge(lane.node(), lane.got() / lane.due(), Math::min);
                if (layout.rules == JudgeRules.MENDED && isStarved(lane)) {
                  starved.putIfAbsent(lane.node(), lane);
                }
              }
            });
    for (LaneWindow lane : worst.values()) {
      if (margin.exceeded(ofLimit(lane), () -> describe(lane, lane.got()))) {
        findings.add(
            Promise.FAIRNESS,
            requireNonNullElse(lane.startsError(), 0.0) >= -CpuLimits.LIMIT
                ? "a lane is over 5% off its due"
                : "a lane that the peers' CPU limits is over 3% short of its starts",
            () -> describe(lane, lane.got()));
      }
    }
    starved
        .values()
        .forEach(
            lane ->
                findings.add(
                    Promise.FAIRNESS,
                    "a backlogged lane got under half its due",
                    () -> describe(lane, lane.got())));
    return worst.values().stream()
        .map(
            lane ->
                new Report.WorstWindow(
                    layout.tree.path(lane.node()),
                    lane.span().fromMicros() / 1e6,
                    lane.due() / lane.span().lengthS(),
                    lane.got() / lane.span().lengthS(),
                    error(lane),
                    leastPart.get(lane.node())))
        .toList();
  }

  /** One of its tasks may be many times its due, so its share evens out only over several. */
  private boolean hasGangs(int node) {
    return layout.workload.streams().stream()
        .filter(stream -> stream.machinesOrDefault() > 1)
        .anyMatch(stream -> (stream.lane() + "/").startsWith(layout.tree.path(node) + "/"));
  }

  /**
   * A lane that is awake for a part of the window may be off by as many slot-seconds as if it were
   * awake throughout, or one that woke at the very end could never pass.
   */
  private static double error(LaneWindow lane) {
    double awake = lane.tally().active.over(lane.span()) / lane.span().lengthS();
    return lane.unexcusedError(lane.got()) * awake;
  }

  private static double ofLimit(LaneWindow lane) {
    return Math.abs(error(lane)) / LIMIT;
  }

  /**
   * No excuse covers half of a due, as long turns and bad luck both even out. A lane that wakes on
   * a full pool is due nothing of what the tasks that were there before it must keep.
   */
  private boolean isStarved(LaneWindow lane) {
    double taken = excuses.onWaking(lane.node(), lane.span());
    return lane.startsError() == null && lane.got() < (lane.due() - taken) / 2 - LIMIT * taken;
  }

  /** A trickle that is kept waiting only looks as if it had one. */
  private boolean hasBacklog(LaneWindow lane) {
    return lane.backlogged()
        && (layout.rules == JudgeRules.OLD
            || !trickles.keepsUp(lane.node(), lane.span(), lane.due()));
  }

  /**
   * The stricter reading, for the window on which the ideal was measured. One draw of the tasks can
   * be lucky for the ideal. If it misses on another, only twice its worst miss counts as one.
   */
  void checkAtFinish(List<LaneWindow> lanes, Figures ideal, Stream<Figures> otherDraws) {
    Double idealError = ideal.worstShareErrorAtFinish();
    if (idealError == null || idealError > IDEAL_AT_FINISH) {
      return;
    }
    double creditPerService = LaneWindow.creditPerService(lanes);
    ToDoubleFunction<LaneWindow> credited =
        lane -> lane.tally().meter.creditedAtFinish / creditPerService;
    ToDoubleFunction<LaneWindow> error =
        lane -> Math.abs(lane.unexcusedError(credited.applyAsDouble(lane)));
    List<LaneWindow> backlogged = lanes.stream().filter(this::hasBacklog).toList();
    boolean anyMiss = backlogged.stream().mapToDouble(error).anyMatch(each -> each > LIMIT);
    double limit = anyMiss ? limitAtFinish(otherDraws) : LIMIT;
    for (LaneWindow lane : backlogged) {
      Supplier<String> what =
          () -> describe(lane, credited.applyAsDouble(lane)) + ", crediting tasks as they finish";
      if (margin.exceeded(error.applyAsDouble(lane) / limit, what)) {
        findings.add(
            Promise.FAIRNESS,
            "a backlogged lane is over 5% off its due, crediting tasks as they finish",
            what);
      }
    }
  }

  private static double limitAtFinish(Stream<Figures> idealDraws) {
    double worst =
        idealDraws
            .mapToDouble(draw -> requireNonNullElse(draw.worstShareErrorAtFinish(), 0.0))
            .max()
            .orElse(0);
    return worst <= LIMIT ? LIMIT : 2 * worst;
  }

  private String describe(LaneWindow lane, double service) {
    double seconds = lane.span().lengthS();
    return String.format(
        Locale.ROOT,
        "from %.0f s, %s was due %.2f slots and got %.2f, which is %+.1f%% beyond the %.2f excused%s",
        lane.span().fromMicros() / 1e6,
        layout.tree.path(lane.node()),
        lane.due() / seconds,
        service / seconds,
        100 * lane.unexcusedError(service),
        (service < lane.due() ? lane.excused() : lane.lent()) / seconds,
        lane.startsError() == null
            ? ""
            : String.format(Locale.ROOT, "; starts %+.1f%%", 100 * lane.startsError()));
  }
}
