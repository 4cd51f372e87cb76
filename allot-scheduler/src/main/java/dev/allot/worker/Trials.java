package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Says which commands a suspect worker may try. It has two turns, each with a pause that doubles.
 * One is kept for teams that have not failed here, and in the other those that failed least come
 * first. Failing teams use no time, and so head every line. Left to that order, they would keep a
 * sound machine from the team that could clear it.
 */
final class Trials {
  private static final long FIRST_PAUSE_MS = 2_000;
  private static final long MAX_PAUSE_MS = 60_000;

  /** A team waits this long for each that has failed less. Offers are at most a second apart. */
  private static final long DEFERS_MS = 1_500;

  private static final int MOST_DEFERRALS = 4;

  private final Loop loop;
  private final long sinceMs;
  private final Map<String, Integer> failuresByTeam;
  private final Map<Integer, String> teamsByLane = new TreeMap<>();
  private final Turn ofUntried = new Turn();
  private final Turn ofAny = new Turn();

  private final class Turn {
    long dueAtMs = Long.MIN_VALUE;
    long pauseMs = FIRST_PAUSE_MS;

    boolean due() {
      return loop.nowMs() >= dueAtMs;
    }

    void use() {
      dueAtMs = loop.nowMs() + pauseMs;
      pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS);
    }
  }

  /** The caller keeps the map up to date. */
  Trials(Loop loop, Map<String, Integer> failuresByTeam) {
    this.loop = loop;
    this.failuresByTeam = failuresByTeam;
    sinceMs = loop.nowMs();
    ofAny.use();
  }

  long forMs() {
    return loop.nowMs() - sinceMs;
  }

  boolean open() {
    return ofUntried.due() || ofAny.due();
  }

  /** Answers whether the lane is new to it. */
  boolean learn(int lane, String team) {
    return teamsByLane.put(lane, team) == null;
  }

  List<Integer> refusedLanes() {
    return teamsByLane.keySet().stream().filter(this::refuse).toList();
  }

  /** A bid names no team, so a lane stands for that of its last task here. */
  boolean refuse(int lane) {
    String team = teamsByLane.get(lane);
    return team != null && !isDue(team);
  }

  boolean isDue(String team) {
    Integer own = failuresByTeam.get(team);
    if (own == null) {
      return open();
    }
    long better = failuresByTeam.values().stream().filter(other -> other < own).count();
    return loop.nowMs() >= ofAny.dueAtMs + Math.min(better + 1, MOST_DEFERRALS) * DEFERS_MS;
  }

  void begin(String team) {
    (ofUntried.due() && !failuresByTeam.containsKey(team) ? ofUntried : ofAny).use();
  }
}
