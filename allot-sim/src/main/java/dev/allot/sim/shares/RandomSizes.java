package dev.allot.sim.shares;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.allot.sim.swarm.Dice;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws a workload file in which each team has backlogs of many memory sizes and priorities. A
 * team's tasks all need the same of a peer, as the judge's dues know nothing of priorities.
 */
final class RandomSizes {
  private RandomSizes() {}

  static String json(long seed) {
    Dice dice = new Dice(new SplittableRandom(seed));
    ObjectNode file = JsonNodeFactory.instance.objectNode();
    file.put("about", "Drawn at random: teams with many sizes and priorities.")
        .put("seed", seed)
        .put("run_s", 620)
        .put("warmup_s", 20);
    addPeers(file, 3);
    addPeers(file, 1).putArray("labels").add("ssd");
    addPeers(file, 1).putObject("devices").put("gpu", dice.oneOf(List.of(4, 8)));
    ObjectNode lanes = file.putObject("lanes").put("group", dice.between(1, 3));
    if (dice.chance(0.4)) {
      file.putObject("caps").put("group", dice.between(8, 20));
    }
    for (int team = dice.between(2, 5); team > 0; team--) {
      String lane = (team == 1 || dice.chance(0.5) ? "group/t" : "t") + team;
      lanes.put(lane, dice.between(1, 3));
      ObjectNode common = drawNeeds(dice).put("lane", lane);
      for (int size = dice.between(1, 12); size > 0; size--) {
        ObjectNode stream = common.deepCopy();
        stream.put("memory_limit_mb", 200 * size).put("priority", dice.between(0, 2));
        stream.putObject("arrival").put("outstanding", dice.logBetween(1, 40));
        file.withArray("streams").add(stream);
      }
    }
    return file.toPrettyString();
  }

  private static ObjectNode addPeers(ObjectNode file, int peers) {
    return file.withArray("pool").addObject().put("peers", peers).put("slots", 8);
  }

  private static ObjectNode drawNeeds(Dice dice) {
    ObjectNode stream = JsonNodeFactory.instance.objectNode();
    if (dice.chance(0.4)) {
      stream.putObject("devices").put("gpu", dice.oneOf(List.of(1, 1, 2)));
    } else if (dice.chance(0.4)) {
      stream.putArray("needs").add("ssd");
    }
    int leastMs = dice.logBetween(1_000, 10_000);
    stream.putObject("duration_ms").putArray("log_uniform").add(leastMs).add(3 * leastMs);
    return stream;
  }
}
