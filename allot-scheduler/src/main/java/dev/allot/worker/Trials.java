package dev.allot.worker;

import dev.allot.env.Loop;
import java.util.List;
import java.util.TreeMap;
import java.util.Map;

/**
 * Says which commands a suspect worker may try. After each pause it takes one of a team that keeps
 * failing here, and one of any other team. Failing teams use no time, and so are always first in
 * line. With only one turn, they would keep a sound machine from the team that could clear it.
 */
final class Trials {
  private static final long FIRST_PAUSE_MS = 4_000;
  private static final long MAX_PAUSE_MS = 60_000;

  /** A team with this many failures keeps failing. */
  private static final int REPEATED = 2;

  /** Such a team lets each that has failed less go first, for longer than offers are apart. */
  private static final long DEFERS_MS = 1_500;

  private static final int MOST_DEFERRALS = 4;

  private final Loop loop;
  private final long sinceMs;
  private final Map<String, Integer> failuresByTeam;
  private final Map<Integer, String> teamsByLane = new TreeMap<>();
  private final Turn ofFailing;
  private final Turn ofOthers;

  private static final class Turn {
    long dueAtMs;
    long pauseMs = FIRST_PAUSE_MS;

    Turn(long dueAtMs) {
      this.dueAtMs = dueAtMs;
    }
  }

  /** The caller keeps the map up to date. */
  Trials(Loop loop, Map<String, Integer> failuresByTeam) {
    this.loop = loop;
    this.failuresByTeam = failuresByTeam;
    sinceMs = loop.nowMs();
    ofOthers = new Turn(sinceMs);
    ofFailing = new Turn(sinceMs + FIRST_PAUSE_MS);
  }

  long forMs() {
    return loop.nowMs() - sinceMs;
  }

  boolean open() {
    return loop.nowMs() >= Math.min(ofOthers.dueAtMs, ofFailing.dueAtMs);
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
    return team == null ? loop.nowMs() < ofOthers.dueAtMs : !isDue(team);
  }

  void begin(String team) {
    Turn turn = failuresOf(team) < REPEATED ? ofOthers : ofFailing;
    turn.dueAtMs = loop.nowMs() + turn.pauseMs;
    turn.pauseMs = Math.min(2 * turn.pauseMs, MAX_PAUSE_MS);
  }

  boolean isDue(String team) {
    int own = failuresOf(team);
    if (own < REPEATED) {
      return loop.nowMs() >= ofOthers.dueAtMs;
    }
    long better = failuresByTeam.values().stream().filter(n -> n >= REPEATED && n < own).count();
    return loop.nowMs() >= ofFailing.dueAtMs + Math.min(better, MOST_DEFERRALS) * DEFERS_MS;
  }

  private int failuresOf(String team) {
    return failuresByTeam.getOrDefault(team, 0);
  }
}
