package dev.allot.gateway.submit;

import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Each lane's submissions at the peer that received them. Their steps are bulk work, which lanes
 * share by weight. A window limits the tasks that have not been answered. Refusals for overload
 * narrow it, so that most of a flood is turned away here, before it costs anything.
 */
final class SendLines {
  /** Room for a full rate under slow commits. */
  private static final double MOST = 200_000;

  /** The window widens by this part of what is accepted, so about as much is sent in vain. */
  private static final double PROBING = 1.0 / 16;

  /** With no more tasks than this unanswered, a lane delays nobody. */
  private static final int QUIET = 100;

  /** With the longest hold at a shard, this still gives an answer within 2 s. */
  private static final long MAX_WAIT_MS = 500;

  private static final long FORGET_AFTER_MS = 10_000;

  private final Loop loop;
  private final Supplier<LaneTree> tree;
  private final Map<String, Window> byLane = new HashMap<>();

  /** The shares of the lanes that have steps waiting. Together they count as one owner. */
  private double busyShares;

  private static final class Window {
    final Deque<Runnable> steps = new ArrayDeque<>(0);
    double share;
    double limit = MOST;
    long unanswered;
    long narrowUntilMs;
  }

  SendLines(Loop loop, Supplier<LaneTree> tree) {
    this.tree = tree;
    this.loop = loop;
    loop.everyMs(
        FORGET_AFTER_MS,
        () -> byLane.values().removeIf(window -> window.unanswered == 0 && !narrowed(window)));
  }

  /** A request goes in whole, so one always may. */
  boolean hasRoom(String lane) {
    Window window = byLane.get(lane);
    return window == null || window.unanswered < (narrowed(window) ? window.limit : MOST);
  }

  /** Those of all the lane's requests here. */
  long unanswered(String lane) {
    Window window = byLane.get(lane);
    return window == null ? 0 : window.unanswered;
  }

  void sent(String lane, int tasks) {
    byLane.computeIfAbsent(lane, _ -> new Window()).unanswered += tasks;
  }

  /**
   * Takes the first step of a request that has been counted as {@link #sent}: at once in a quiet
   * lane, and else after the lane's earlier requests, unless those take too long.
   */
  void begin(String lane, Runnable step, Runnable refuse) {
    Window window = byLane.computeIfAbsent(lane, _ -> new Window());
    if (window.steps.isEmpty() && window.unanswered <= QUIET) {
      step.run();
    } else {
      long tooLateMs = loop.nowMs() + MAX_WAIT_MS;
      askForATurn(lane, window);
      window.steps.addLast(() -> (loop.nowMs() < tooLateMs ? step : refuse).run());
    }
  }

  /** A request that has begun goes first, or all would end late together. */
  void goOn(String lane, Runnable step) {
    Window window = byLane.computeIfAbsent(lane, _ -> new Window());
    askForATurn(lane, window);
    window.steps.addFirst(step);
  }

  private void askForATurn(String lane, Window window) {
    if (window.steps.isEmpty()) {
      window.share = shareOf(lane);
      busyShares += window.share;
    }
    loop.inBulk(
        window,
        window.share / Math.max(window.share, busyShares),
        () -> {
          Runnable step = window.steps.removeFirst();
          busyShares -= window.steps.isEmpty() ? window.share : 0;
          step.run();
        });
  }

  private double shareOf(String path) {
    LaneTree lanes = tree.get();
    Lane lane = lanes.leaf(path);
    double share = lane == null ? 1.0 / lanes.size() : 1;
    for (; lane != null && lane.id() != Lane.ROOT; lane = lanes.get(lane.parent())) {
      double all = lanes.children(lane.parent()).stream().mapToDouble(Lane::weight).sum();
      share *= lane.weight() / Math.max(lane.weight(), all);
    }
    return share;
  }

  void answered(String lane, int tasks, boolean overloaded) {
    Window window = byLane.computeIfAbsent(lane, _ -> new Window());
    if (overloaded) {
      double limit = narrowed(window) ? window.limit : MOST;
      window.limit = Math.max(1, Math.min(limit, (double) window.unanswered) - tasks);
      window.narrowUntilMs = loop.nowMs() + FORGET_AFTER_MS;
    } else {
      window.limit = Math.min(MOST, window.limit + PROBING * tasks);
    }
    window.unanswered -= tasks;
  }

  private boolean narrowed(Window window) {
    return loop.nowMs() < window.narrowUntilMs;
  }
}
