package dev.allot.sim.shares;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.allot.sim.swarm.Dice;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Draws a workload file in which sixty similar teams have backlogs of plain tasks. None is due much
 * of the pool, and shares are judged from the first second.
 */
final class RandomTeams {
  private static final int TEAMS_IN_GROUP = 30;
  private static final int SLOTS = 384;

  /** The least and the most milliseconds that a team's tasks take. */
  private static final int[][] LENGTHS = {
    {50, 2_000}, {50, 600_000}, {1_000, 30_000}, {30_000, 120_000}, {5_000, 6_000}
  };

  private RandomTeams() {}

  static String json(long seed) {
    Dice dice = new Dice(new SplittableRandom(seed));
    double apartS = dice.oneOf(List.of(0.0, 0.0, 0.02, 0.2, 1.0));
    int peers = dice.oneOf(List.of(4, 4, 12, 24));
    ObjectNode file = JsonNodeFactory.instance.objectNode();
    file.put("about", "Drawn at random: sixty teams that arrive " + apartS + " s apart.")
        .put("seed", seed)
        .put("run_s", 600 + Math.ceil(2 * TEAMS_IN_GROUP * apartS))
        .put("warmup_s", 0);
    file.withArray("pool").addObject().put("peers", peers).put("slots", SLOTS / peers);
    Map<String, Double> shares = drawTeams(dice, file.putObject("lanes"));
    for (int arrived = 0; !shares.isEmpty(); arrived++) {
      String lane = dice.oneOf(List.copyOf(shares.keySet()));
      int[] lengths = dice.oneOf(List.of(LENGTHS));
      ObjectNode stream = file.withArray("streams").addObject();
      stream.put("lane", lane).put("from_s", arrived * apartS);
      stream
          .putObject("arrival")
          .put("outstanding", 100 + Math.round(3 * requireNonNull(shares.remove(lane))));
      stream.putObject("duration_ms").putArray("log_uniform").add(lengths[0]).add(lengths[1]);
    }
    // A slot then changes hands slowly, and slowed tasks have it meanwhile.
    int syncMs = dice.oneOf(List.of(0, 10, 30, 80));
    if (syncMs > 0) {
      ObjectNode fault = file.withArray("faults").addObject();
      fault.put("at_s", 0).put("do", "slow_disk").put("count", peers).put("ms", syncMs);
    }
    return file.toPrettyString();
  }

  /** Returns each team's slots when all are busy. */
  private static Map<String, Double> drawTeams(Dice dice, ObjectNode lanes) {
    Map<String, Double> shares = new LinkedHashMap<>();
    for (int groupWeight : new int[] {3, 1}) {
      String group = groupWeight == 3 ? "interactive" : "batch";
      lanes.put(group, groupWeight);
      int[] weights = IntStream.range(0, TEAMS_IN_GROUP).map(_ -> dice.between(1, 3)).toArray();
      for (int team = 0; team < weights.length; team++) {
        String lane = group + "/t" + team;
        lanes.put(lane, weights[team]);
        shares.put(lane, SLOTS * groupWeight / 4.0 * weights[team] / IntStream.of(weights).sum());
      }
    }
    return shares;
  }
}
