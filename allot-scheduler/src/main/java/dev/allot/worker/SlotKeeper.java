package dev.allot.worker;

import dev.allot.task.Obstacle;
import dev.allot.task.Offer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which tasks start on one peer, and how fast each runs, with no message to anyone. */
interface SlotKeeper {
  int NO_LENDER = -1;

  /** Gives a new task its speed, ceiling and devices, or answers why it has no room for it. */
  @Nullable Obstacle admit(Tenant task);

  /** The others keep their speeds until the next {@link #rebalance}, as a successor may be near. */
  void remove(Tenant task);

  /** Call it when a task is paused, or before it goes on. Then call {@link #rebalance}. */
  void pauseChanged(Tenant task, boolean paused);

  /** Call it when a task's standing has changed. Then call {@link #rebalance}. */
  void regraded(Tenant task);

  /** Gives each task the speed that its standing calls for. */
  void rebalance();

  void setCeilings();

  /** Whether speeds or ceilings depend on what the tasks do next. */
  boolean crowded();

  boolean waitsForMemory();

  /** Negative if it has more tasks than slots. */
  int freeSlots();

  /** What it offers to lanes that can pay while no slot is free, if so many were just freed. */
  int slotsForPayers(int freed);

  /** What a task that can pay could have for its limit. It is at least {@code wantedMb} if so. */
  long memoryForPayerMb(long wantedMb);

  /** The slots that it has for tasks that cannot be slowed. */
  int firmRoom();

  Map<String, Integer> freeDevices();

  /** Those of an offer that follows this task's end, or of one that follows none. */
  Offer.@Nullable Terms terms(@Nullable Tenant ended);
}
