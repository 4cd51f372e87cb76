package dev.allot.exec.isolation;

import dev.allot.exec.host.TaskUser;
import dev.allot.exec.host.Zygote;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.mount.FilePlan;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One cell's {@link Isolation}. */
public interface Confinement {
  Confinement NONE = new Confinement() {};

  /** Adds the calls that the cell's first process makes once. */
  default void setUp(CallList list) throws IOException {}

  /** False if the host has changed so that the cell must be replaced. */
  default boolean holds() {
    return true;
  }

  /** Comes before each launch. */
  default void prepare(Proxy first, TaskUser user) throws IOException {}

  /** Comes in place of both, for a task that an earlier process started. */
  default void reattach(long firstPid, TaskUser user) {}

  /** Adds the calls that the cell's first process makes for each task. */
  default void beforeFork(CallList list) {}

  /** Adds the calls that a task's process makes before it gives up its privileges. */
  default void enter(CallList list) {}

  /** Prepares a process outside the cell to {@link #visit} it, and its child to {@link #enter}. */
  default void admit(Proxy visitor, TaskUser user) throws IOException {}

  /** Adds the calls after which a process's children are born in the cell. */
  default void visit(CallList list, long firstPid) {}

  /** Hides from a running task what has become a secret since it began. One thread calls it. */
  default void hideMore(FilePlan now, Zygote zygote, long firstPid, Exposure exposure)
      throws IOException {}

  /** Takes what the next task cannot read out of its exposure. */
  default void spareHidden(Exposure exposure) {}

  /** A reason for a failed command whose last errors point at this confinement, or else null. */
  default @Nullable String blame(String errors) {
    return null;
  }

  /** Comes after a task. False if it left something, so that the cell must be replaced. */
  default boolean vacate(Proxy first) {
    return true;
  }

  default void close() {}
}
