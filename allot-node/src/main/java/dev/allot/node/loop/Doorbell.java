package dev.allot.node.loop;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Calls a loop to work that another thread has queued, once a turn at most. A stream of plain tasks
 * would keep one turn open, and so the loop's sockets unread.
 */
public final class Doorbell {
  private final NettyLoop loop;
  private final Runnable work;
  private final BooleanSupplier workLeft;
  private final AtomicBoolean rung = new AtomicBoolean();

  public Doorbell(NettyLoop loop, Runnable work, BooleanSupplier workLeft) {
    this.loop = loop;
    this.work = work;
    this.workLeft = workLeft;
  }

  /** Call it from any thread, after the work is queued. */
  public void ring() {
    if (rung.compareAndSet(false, true)) {
      loop.execute(this::answer);
    }
  }

  private void answer() {
    work.run();
    loop.atEndOfTurn(
        () -> {
          rung.set(false);
          if (workLeft.getAsBoolean()) {
            ring();
          }
        });
  }
}
