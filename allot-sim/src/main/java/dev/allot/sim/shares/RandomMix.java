package dev.allot.sim.shares;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.allot.sim.swarm.Dice;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Draws a workload file in which uneven teams share a large pool. Unlike {@link RandomWorkload} it
 * has every hard thing at once, each in a few teams, as a real site has.
 */
final class RandomMix {
  private static final int GIB = 1024;
  private static final int LONGEST_MS = 600_000;

  private final Dice dice;
  private final ObjectNode file = JsonNodeFactory.instance.objectNode();
  private int slots;

  private RandomMix(long seed, String about) {
    dice = new Dice(new SplittableRandom(seed));
    file.put("about", about).put("seed", seed).put("run_s", 720).put("warmup_s", 120);
  }

  static String onLargePool(long seed) {
    RandomMix mix = new RandomMix(seed, "Drawn at random: 20 teams on 200 peers.");
    mix.addGroup(170, 8, 32);
    mix.addGroup(15, 8, 32).putArray("labels").add("ssd");
    mix.addGroup(15, 8, 32).putArray("labels").add("gpu");
    mix.drawTeams(20).forEach(mix::drawStreamForSmallPeers);
    return mix.file.toPrettyString();
  }

  /** The sizes are the commonest in Alibaba's GPU cluster trace of 2023. */
  static String onLargeMachines(long seed) {
    RandomMix mix = new RandomMix(seed, "Drawn at random: 12 teams on large machines with GPUs.");
    int withEight = mix.dice.between(6, 16);
    mix.addGroup(withEight, 96, 384).putObject("devices").put("gpu", 8);
    mix.addGroup(mix.dice.between(2, 10), 104, 512).putObject("devices").put("gpu", 2);
    mix.addGroup(mix.dice.between(1, 4), 16, 120).putObject("devices").put("gpu", 2);
    mix.addGroup(mix.dice.between(2, 6), mix.dice.chance(0.5) ? 32 : 128, 512);
    mix.drawTeams(12)
        .forEach((lane, share) -> mix.drawStreamForLargeMachines(lane, share, withEight));
    return mix.file.toPrettyString();
  }

  private ObjectNode addGroup(int peers, int slotsEach, int memoryGib) {
    slots += peers * slotsEach;
    return file.withArray("pool")
        .addObject()
        .put("peers", peers)
        .put("slots", slotsEach)
        .put("memory_mb", memoryGib * GIB);
  }

  /** Returns each team's slots when all are busy. */
  private Map<String, Double> drawTeams(int count) {
    Map<String, Double> shares = new LinkedHashMap<>();
    ObjectNode lanes = file.putObject("lanes");
    for (int groupWeight : new int[] {3, 1}) {
      String group = groupWeight == 3 ? "interactive" : "batch";
      lanes.put(group, groupWeight);
      int[] weights = IntStream.range(0, count / 2).map(_ -> dice.logBetween(1, 10)).toArray();
      for (int team = 0; team < weights.length; team++) {
        String lane = group + "/t" + team;
        lanes.put(lane, weights[team]);
        shares.put(lane, slots * groupWeight / 4.0 * weights[team] / IntStream.of(weights).sum());
      }
    }
    return shares;
  }

  private void drawStreamForSmallPeers(String lane, double share) {
    int width = 1 << drawIndex(70, 12, 10, 8);
    ObjectNode stream = addStream(lane, width);
    int label = drawIndex(75, 15, 10);
    if (label > 0) {
      stream.putArray("needs").add(label == 1 ? "gpu" : "ssd");
    }
    if (dice.chance(0.5)) {
      drawMemory(stream, width, width * 4 * GIB);
    }
    drawLoad(stream, lane, width, label > 0 ? Math.min(share, 80) : share, 2_000);
  }

  private void drawStreamForLargeMachines(String lane, double share, int withEight) {
    // Each shape is slots, GPUs and GiB. The last takes a whole machine.
    int[][] shapes = {
      {1, 0, 0}, {4, 0, 16}, {32, 0, 128}, {8, 1, 32}, {12, 1, 48}, {32, 4, 128}, {88, 8, 320}
    };
    int[] shape = shapes[drawIndex(25, 20, 8, 15, 15, 7, 10)];
    ObjectNode stream = addStream(lane, shape[0]);
    if (shape[1] > 0) {
      stream.putObject("devices").put("gpu", shape[1]);
    }
    if (shape[2] > 0) {
      drawMemory(stream, shape[0], shape[2] * GIB);
    }
    drawLoad(
        stream, lane, shape[0], shape[1] > 0 ? Math.min(share, 48.0 * withEight) : share, 5_000);
  }

  private ObjectNode addStream(String lane, int width) {
    return file.withArray("streams").addObject().put("lane", lane).put("slots", width);
  }

  private void drawMemory(ObjectNode stream, int width, int limitMb) {
    int[] usedMbBySlot = {500, 1000, 2000, 3000};
    stream
        .put("memory_mb", width * usedMbBySlot[dice.between(0, 3)])
        .put("memory_limit_mb", limitMb);
  }

  /** Nearly half of the teams have no steady backlog. */
  private void drawLoad(ObjectNode stream, String lane, int width, double share, int shortestMs) {
    ObjectNode arrival = stream.putObject("arrival");
    int sort = drawIndex(55, 15, 15, 15);
    if (sort == 3) {
      arrival.put("per_s", dice.logBetween(2, 20) / 10.0 / Math.max(1, width / 8.0));
      stream
          .put("watch_wait", true)
          .putObject("duration_ms")
          .put("fixed", dice.logBetween(500, 5_000));
    } else {
      int leastMs = dice.logBetween(shortestMs, 60_000);
      int mostMs = Math.clamp((long) leastMs * dice.logBetween(3, 1000), 20_000, LONGEST_MS);
      stream.putObject("duration_ms").putArray("log_uniform").add(leastMs).add(mostMs);
      if (sort == 2) {
        arrival.put("burst", 1 + Math.round(dice.between(50, 200) / 100.0 * share / width));
        arrival.put("every_s", dice.logBetween(60, 300));
      } else {
        arrival.put("outstanding", 4 + Math.round(3 * share / width));
      }
    }
    if (sort == 1) {
      stream.put("from_s", dice.between(1, 200));
      stream.put("on_s", dice.logBetween(60, 300)).put("off_s", dice.logBetween(30, 200));
    }
    if (dice.chance(0.1)) {
      file.withObjectProperty("caps").put(lane, Math.max(Math.max(8, width), Math.round(share)));
    }
    if (dice.chance(0.1)) {
      file.withArray("never_suspended").add(lane);
    }
  }

  /** The chances are in percent. */
  private int drawIndex(int... chances) {
    int left = dice.between(0, 99);
    int index = 0;
    while (left >= chances[index]) {
      left -= chances[index++];
    }
    return index;
  }
}
