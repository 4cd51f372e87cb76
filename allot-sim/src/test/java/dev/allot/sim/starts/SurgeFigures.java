package dev.allot.sim.starts;

import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Prints what sixty backlogs hold after they reach an idle pool, as in {@code blackbox/starts
 * --phases}. It takes minutes, so its name keeps it out of the suite. The properties are {@code
 * programs}, {@code orders}, {@code workers}, {@code idle}, {@code cost}, {@code seconds} and
 * {@code trace}.
 */
class SurgeFigures {
  private static final int WORKERS = Integer.getInteger("workers", 400);
  private static final int SECONDS = Integer.getInteger("seconds", 600);
  private static final int ARRIVE_OVER_MS = 8_000;

  /** A lane that sends nothing makes the sure shares smaller. The benchmark's weighs 705. */
  private static final int IDLE_WEIGHT = Integer.getInteger("idle", 0);

  /**
   * With 400 workers, this leaves about the rate of starts for each slot that 4,000 real ones had.
   */
  private static final int STABLE_COST = Integer.getInteger("cost", 50);

  private static final int IN_REQUEST = WORKERS / 2;

  @Test
  void print() {
    main();
  }

  static void main() {
    List<Runnable> runs = new ArrayList<>();
    for (String program : System.getProperty("programs", "sleep,compute").split(",", -1)) {
      for (String order : System.getProperty("orders", "1,2,3").split(",", -1)) {
        runs.add(() -> System.out.print(new Surge(program, Long.parseLong(order)).run()));
      }
    }
    runs.parallelStream().forEach(Runnable::run);
  }

  /** The order's number alone draws the times of arrival and each team's lengths. */
  private static final class Surge implements Observer {
    private final String program;
    private final long order;
    private final Campus campus;
    private final Map<String, Integer> teams = new HashMap<>();
    private final Map<String, Double> speeds = new HashMap<>();
    private final double[] held = new double[Campus.TEAMS];
    private final double[] progress = new double[Campus.TEAMS];
    private final double[] parts = new double[Campus.TEAMS];
    private long keys;

    Surge(String program, long order) {
      this.program = program;
      this.order = order;
      campus =
          new Campus(
              order,
              WORKERS,
              IDLE_WEIGHT == 0 ? Map.of() : Map.of("idle", Lanes.Node.of(IDLE_WEIGHT)));
      campus.stableCost = STABLE_COST;
      campus.world.watch(this);
      double weights = IntStream.range(0, Campus.TEAMS).mapToDouble(Campus::weight).sum();
      Arrays.setAll(parts, rank -> Campus.weight(rank) / weights);
    }

    String run() {
      SplittableRandom draw = new SplittableRandom(order);
      for (int rank = 0; rank < Campus.TEAMS; rank++) {
        int team = rank;
        SplittableRandom own = draw.split();
        SplittableRandom lengths = draw.split();
        campus.world.afterMs(own.nextInt(ARRIVE_OVER_MS), () -> topUp(team, own, lengths));
      }
      int slots = WORKERS * Campus.SLOTS;
      double[] served = new double[Campus.TEAMS];
      double peak = 0;
      double settling = 0;
      double most = 0;
      double early = 0;
      StringBuilder text = new StringBuilder();
      for (int ms = 100; ms <= ARRIVE_OVER_MS + SECONDS * 1000; ms += 100) {
        campus.world.runForMs(100);
        double[] now = program.equals("sleep") ? held : progress;
        // The promise is for a window in which every team has work waiting.
        if (ms > ARRIVE_OVER_MS) {
          Arrays.setAll(served, rank -> served[rank] + now[rank]);
        }
        double all = Arrays.stream(held).sum() / slots;
        peak = Math.max(peak, all);
        settling += ms > 20_000 && ms <= 75_000 ? all / 550 : 0;
        early += ms <= 20_000 ? Math.min(1, all) / 200 : 0;
        double[] times = timesShare(held, slots);
        most = Math.max(most, times[times.length - 1]);
        if (Boolean.getBoolean("trace") && ms % (ms <= 20_000 ? 1_000 : 20_000) == 0) {
          text.append(
              "  %3d s: %.2f of the slots; teams hold %.2f, %.2f and %.2f times their shares%n"
                  .formatted(
                      ms / 1000, all, times[0], times[times.length / 2], times[times.length - 1]));
        }
      }
      double[] errors =
          Arrays.stream(timesShare(served, Arrays.stream(served).sum()))
              .map(times -> 100 * Math.abs(times - 1))
              .sorted()
              .toArray();
      return text
          + ("%-7s order %d: first 20 s %.2f, peak %.2f, 20 to 75 s %.2f of the slots;"
                  + " one team %.1f shares; off by median %.1f%%, worst %.1f%%%n")
              .formatted(
                  program,
                  order,
                  early,
                  peak,
                  settling,
                  most,
                  errors[errors.length / 2],
                  errors[errors.length - 1]);
    }

    private double[] timesShare(double[] has, double ofAll) {
      return IntStream.range(0, Campus.TEAMS)
          .mapToDouble(rank -> has[rank] / (parts[rank] * ofAll))
          .sorted()
          .toArray();
    }

    private void topUp(int team, SplittableRandom own, SplittableRandom lengths) {
      int pauseMs = own.nextInt(1_000);
      Runnable again = () -> campus.world.afterMs(pauseMs, () -> topUp(team, own, lengths));
      String lane = Campus.team(team);
      double kept = 3 * parts[team] * WORKERS * Campus.SLOTS;
      List<TaskRequest> tasks = new ArrayList<>();
      while (campus.log.waiting(lane) < kept && tasks.size() < IN_REQUEST) {
        double seconds = 0.05 * StrictMath.pow(12_000, lengths.nextDouble());
        tasks.add(TaskRequest.command(lane, "s" + keys++, List.of(program, "" + seconds)));
        campus.log.sent(tasks.getLast());
      }
      // Its client awaits each answer, as the benchmark's do.
      if (tasks.isEmpty()) {
        again.run();
      } else {
        campus.send(tasks, again);
      }
    }

    @Override
    public void runStarted(Machine at, PeerId peer, String id, int attempt, TaskRequest task) {
      if (task.lane().startsWith("team")) {
        int team = Integer.parseInt(task.lane().substring("team".length()));
        teams.put(id, team);
        held[team]++;
        progress[team] += speeds.computeIfAbsent(id, _ -> 1.0);
      }
    }

    @Override
    public void runSpeed(Machine at, PeerId peer, String id, int attempt, double speed) {
      Double before = speeds.put(id, speed);
      if (teams.containsKey(id)) {
        progress[teams.get(id)] += speed - before;
      }
    }

    @Override
    public void runEnded(Machine at, PeerId peer, String id, int attempt, boolean killed) {
      Integer team = teams.remove(id);
      Double speed = speeds.remove(id);
      if (team != null) {
        held[team]--;
        progress[team] -= speed;
      }
    }
  }
}
