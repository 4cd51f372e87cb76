package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Says which commands a suspect worker may try. Teams that have not failed here come first, and
 * then those that failed least. Failing teams use no time, and so head every line. Left to that
 * order, they would keep a sound machine from the team that could clear it.
 */
final class Trials {
  /** By then, owners know whether the commands that began elsewhere have lasted. */
  private static final long FIRST_WAIT_MS = 1_500;

  /** The pause after a trial that says nothing if it fails, as its lane may fail anywhere. */
  private static final long STEP_MS = 500;

  /** Each of these doubles before it is first used. */
  private static final long FIRST_PAUSE_MS = 4_000;

  private static final long FIRST_PAUSE_OF_REPEATS_MS = 2_000;
  private static final long MAX_PAUSE_MS = 60_000;

  /** A team waits this long for each that has failed less. Offers are at most a second apart. */
  private static final long DEFERS_MS = 1_500;

  private static final int MOST_DEFERRALS = 4;

  private final Loop loop;
  private final long sinceMs;
  private final Map<String, Integer> failuresByTeam;
  private final Map<Integer, String> teamsByLane = new TreeMap<>();
  private long pauseMs = FIRST_PAUSE_MS;
  private long dueAtMs;
  private long pauseOfRepeatsMs = FIRST_PAUSE_OF_REPEATS_MS;
  private long repeatDueAtMs;
  private long waivedUntilMs = Long.MIN_VALUE;

  /** The caller keeps the map up to date. */
  Trials(Loop loop, Map<String, Integer> failuresByTeam) {
    this.loop = loop;
    this.failuresByTeam = failuresByTeam;
    sinceMs = loop.nowMs();
    dueAtMs = sinceMs + FIRST_WAIT_MS;
    repeatDueAtMs = dueAtMs;
  }

  long forMs() {
    return loop.nowMs() - sinceMs;
  }

  boolean open() {
    return loop.nowMs() >= dueAtMs || waived();
  }

  /** Keeps the worker open to commands that fail anywhere, for as long as they keep coming. */
  void waive() {
    waivedUntilMs = loop.nowMs() + DEFERS_MS;
  }

  boolean waived() {
    return loop.nowMs() < waivedUntilMs;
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
    return team != null && !isDue(team) && !waived();
  }

  boolean isDue(String team) {
    Integer own = failuresByTeam.get(team);
    if (own == null) {
      return loop.nowMs() >= dueAtMs;
    }
    long better = failuresByTeam.values().stream().filter(other -> other < own).count();
    long deferredMs = Math.min(better + 1, MOST_DEFERRALS) * DEFERS_MS;
    return loop.nowMs() >= Math.max(dueAtMs, repeatDueAtMs) + deferredMs;
  }

  void begin(String team, boolean worksElsewhere) {
    if (worksElsewhere) {
      pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS);
    }
    if (failuresByTeam.containsKey(team)) {
      pauseOfRepeatsMs = Math.min(2 * pauseOfRepeatsMs, MAX_PAUSE_MS);
    }
    dueAtMs = loop.nowMs() + (worksElsewhere ? pauseMs : STEP_MS);
    repeatDueAtMs = loop.nowMs() + pauseOfRepeatsMs;
  }
}
