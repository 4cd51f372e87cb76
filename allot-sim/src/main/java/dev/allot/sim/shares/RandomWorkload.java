package dev.allot.sim.shares;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.allot.sim.swarm.Dice;
import dev.allot.workload.format.LanePaths;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.Workload.Group;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Draws a workload file: a small healthy pool, and a little over ten minutes of load. Each seed
 * leaves most features out, as a few together find more than all at once.
 */
public final class RandomWorkload {
  private static final int SLOT_MB = 4096;
  private static final int LONGEST_MS = 600_000;

  /** Keeps a seed to seconds, whatever the lengths of its tasks. */
  private static final int MOST_TASKS_A_SECOND = 12;

  private enum Feature {
    UNEQUAL_PEERS,
    LABELS,
    DEVICES,
    MEMORY,
    WIDTHS,
    CAPS,
    NEVER_SLOWED,
    NO_SUSPEND,
    GROUPS,
    WAKING,
    REWEIGHTS,
    TINY_LANES
  }

  private final Dice dice;
  private final Set<Feature> features = EnumSet.noneOf(Feature.class);
  private final ObjectNode file = JsonNodeFactory.instance.objectNode();
  private final List<Group> groups = new ArrayList<>();
  private final Map<String, Integer> weights = new TreeMap<>();
  private final Map<String, Integer> caps = new TreeMap<>();
  private final List<String> teams = new ArrayList<>();
  private final int runS;

  private RandomWorkload(long seed) {
    dice = new Dice(new SplittableRandom(seed));
    Arrays.stream(Feature.values()).filter(_ -> dice.chance(0.3)).forEach(features::add);
    runS = dice.between(620, 900);
    file.put("about", "Drawn at random, with " + features.toString().toLowerCase(Locale.ROOT))
        .put("seed", seed)
        .put("run_s", runS)
        .put("warmup_s", runS - Workload.FULL_WINDOW_S);
  }

  public static String json(long seed) {
    RandomWorkload draw = new RandomWorkload(seed);
    draw.drawPool();
    draw.drawLanes();
    draw.drawStreams();
    draw.drawReweights();
    return draw.file.toPrettyString();
  }

  private boolean sometimes(Feature feature, double chance) {
    return features.contains(feature) && dice.chance(chance);
  }

  private void drawPool() {
    int slots = dice.oneOf(List.of(4, 8, 8, 16));
    addGroup(dice.between(3, slots == 16 ? 4 : 7), slots, List.of());
    if (features.contains(Feature.UNEQUAL_PEERS)) {
      addGroup(dice.between(1, 2), dice.oneOf(List.of(2, 6, 12, 32)), List.of());
    }
    if (features.contains(Feature.LABELS)) {
      addGroup(dice.between(1, 2), dice.oneOf(List.of(4, 8)), List.of("ssd"));
    }
    if (features.contains(Feature.DEVICES)) {
      List<String> labels = sometimes(Feature.LABELS, 0.5) ? List.of("gpu", "ssd") : List.of("gpu");
      addGroup(dice.between(1, 2), dice.oneOf(List.of(2, 4, 8)), labels);
    }
  }

  private void addGroup(int peers, int slots, List<String> labels) {
    long memoryMb = (long) slots * SLOT_MB * (sometimes(Feature.MEMORY, 0.3) ? 2 : 1);
    groups.add(new Group(peers, slots, labels, "", memoryMb, 0));
    ObjectNode group = file.withArray("pool").addObject();
    group.put("peers", peers).put("slots", slots).put("memory_mb", memoryMb);
    labels.forEach(label -> group.withArray("labels").add(label));
  }

  private int slots() {
    return groups.stream().mapToInt(group -> group.peers() * group.slots()).sum();
  }

  private void drawLanes() {
    for (int team = dice.between(2, 6); team > 0; team--) {
      String group = sometimes(Feature.GROUPS, 0.7) ? "g" + dice.between(1, 2) : "";
      teams.add(group.isEmpty() ? "t" + team : group + "/t" + team);
      Stream.of(group, teams.getLast())
          .filter(path -> !path.isEmpty())
          .forEach(path -> weights.computeIfAbsent(path, _ -> drawWeight()));
    }
    for (String path : weights.keySet()) {
      if (sometimes(Feature.CAPS, 0.4)) {
        caps.put(path, dice.between(2, slots() / 2));
      }
      if (sometimes(Feature.NEVER_SLOWED, 0.4)) {
        file.withArray("never_suspended").add(path);
      }
    }
    for (int tiny = features.contains(Feature.TINY_LANES) ? dice.between(8, 40) : 0;
        tiny > 0;
        tiny--) {
      weights.put("tiny" + tiny, dice.between(1, 3));
    }
    weights.forEach((path, weight) -> file.withObjectProperty("lanes").put(path, weight));
    caps.forEach((path, cap) -> file.withObjectProperty("caps").put(path, cap));
  }

  private int drawWeight() {
    return 10 * dice.logBetween(1, 9);
  }

  private void drawStreams() {
    for (String lane : weights.keySet()) {
      if (lane.startsWith("tiny")) {
        ObjectNode stream = file.withArray("streams").addObject().put("lane", lane);
        stream.putObject("arrival").put("outstanding", dice.between(1, 4));
        drawLengths(stream, 5_000);
      }
    }
    teams.forEach(this::drawStream);
    // A second stream mixes shapes within one lane.
    teams.stream().filter(_ -> dice.chance(0.15)).toList().forEach(this::drawStream);
  }

  private void drawStream(String lane) {
    ObjectNode stream = file.withArray("streams").addObject().put("lane", lane);
    int width = drawShape(stream, lane);
    int tasksToFill = Math.max(1, slots() / width);
    ObjectNode arrival = stream.putObject("arrival");
    // The first team always has a backlog, so that the pool is full.
    switch (lane.equals(teams.getFirst()) ? 0 : dice.between(0, 4)) {
      case 3 -> {
        arrival.put("per_s", dice.between(1, 20) / 10.0 / width);
        stream
            .put("watch_wait", true)
            .putObject("duration_ms")
            .put("fixed", dice.logBetween(200, 3_000));
      }
      case 4 -> {
        arrival.put("burst", dice.between(1, tasksToFill)).put("every_s", dice.logBetween(20, 300));
        drawLengths(stream, 1_000);
      }
      default -> {
        arrival.put("outstanding", dice.between(tasksToFill / 2 + 1, 2 * tasksToFill));
        drawLengths(stream, 1000 * tasksToFill / MOST_TASKS_A_SECOND + 200);
      }
    }
    if (sometimes(Feature.WAKING, 0.6)) {
      stream.put("from_s", dice.between(1, 200));
      if (dice.chance(0.6)) {
        stream.put("on_s", dice.logBetween(20, 300)).put("off_s", dice.logBetween(5, 200));
      }
    }
  }

  private void drawLengths(ObjectNode stream, int shortestMs) {
    int leastMs = dice.logBetween(shortestMs, LONGEST_MS / 2);
    stream
        .putObject("duration_ms")
        .putArray("log_uniform")
        .add(leastMs)
        .add(Math.min(LONGEST_MS, leastMs * dice.logBetween(1, 30)));
  }

  /** Returns the tasks' slots. They fit one group at least, and every cap above them. */
  private int drawShape(ObjectNode stream, String lane) {
    List<Group> labelled = groups.stream().filter(group -> !group.labels().isEmpty()).toList();
    boolean needsLabel = !labelled.isEmpty() && dice.chance(0.45);
    Group home = dice.oneOf(needsLabel ? labelled : groups);
    if (needsLabel) {
      stream.putArray("needs").add(dice.oneOf(home.labels()));
    }
    int widest =
        caps.entrySet().stream()
            .filter(cap -> LanePaths.within(lane, cap.getKey()))
            .mapToInt(Map.Entry::getValue)
            .reduce(home.slots(), Math::min);
    int width = sometimes(Feature.WIDTHS, 0.5) ? dice.logBetween(2, widest) : 1;
    stream.put("slots", width);
    if (sometimes(Feature.MEMORY, 0.7)) {
      // A limit over its slots' memory makes a task wider.
      int limitMb = SLOT_MB * (dice.chance(0.2) ? dice.between(width, widest) : width);
      int usedMb = limitMb * dice.between(1, 10) / 10;
      stream.put("memory_mb", usedMb).put("memory_limit_mb", limitMb);
      if (dice.chance(0.3)) {
        stream.put("grows_from_mb", 100);
      }
    }
    if (sometimes(Feature.NO_SUSPEND, 0.4)) {
      stream.put("suspend", false);
    }
    return width;
  }

  private void drawReweights() {
    for (int count = features.contains(Feature.REWEIGHTS) ? dice.between(1, 3) : 0;
        count > 0;
        count--) {
      ObjectNode fault = file.withArray("faults").addObject();
      fault.put("at_s", dice.between(10, runS - 10)).put("do", "reweight");
      fault.putObject("lanes").put(dice.oneOf(teams), drawWeight());
    }
  }
}
