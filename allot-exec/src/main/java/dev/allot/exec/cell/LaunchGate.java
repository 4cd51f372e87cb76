package dev.allot.exec.cell;

import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;

/**
 * Where a prepared task's process waits, confined and under its account, for one byte from the
 * peer. If the peer dies first, the connection ends and the process with it.
 */
public final class LaunchGate {
  private final CallList.Call read;
  private volatile boolean opened;
  private boolean passed;

  LaunchGate(CallList list, CallList.Label shut) {
    read = list.call(Syscall.READ, CallList.CONNECTION, list.words(0), 1);
    read.ifLess(shut).ifEqual(shut);
  }

  /** Any thread may call it, while the cell's own waits. */
  public void open(Proxy first) {
    opened = true;
    try {
      first.nudge();
    } catch (IOException _) {
      // The first process has ended, which the run is about to see.
    }
  }

  void take(CallList.Reply reply) {
    passed = reply.of(read) > 0;
  }

  public boolean opened() {
    return opened;
  }

  /** Whether the process died before it took its byte, which would spoil the cell's next list. */
  boolean leftUnread() {
    return opened && !passed;
  }
}
