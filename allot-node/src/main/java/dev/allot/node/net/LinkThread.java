package dev.allot.node.net;

import dev.allot.node.loop.Doorbell;
import dev.allot.node.loop.NettyLoop;
import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Carries a stable peer's connections to its workers, so that the protocol's loop pays for none of
 * their packets. What the loop has for them waits here, and what they say goes by {@link Inbound}.
 *
 * <p>A connection with urgent work is served before all others, but its own earlier work still goes
 * first.
 */
final class LinkThread {
  /** Work that is not urgent leaves the sockets unread for this long at a time. */
  private static final long SLICE_MICROS = 300;

  private final NettyLoop thread;
  private final Inbound inbound;
  private final Doorbell bell;
  private final Queue<Line> urgentLines = new ConcurrentLinkedQueue<>();
  private final Queue<Line> otherLines = new ConcurrentLinkedQueue<>();

  LinkThread(NettyLoop loop) {
    thread = new NettyLoop("links", loop::fail);
    inbound = new Inbound(thread, loop);
    bell = new Doorbell(thread, this::serveSlice, this::hasWork);
  }

  EventLoop eventLoop() {
    return thread.eventLoop();
  }

  Carrier newCarrier(Runnable flush) {
    return new Line(flush);
  }

  /** Sets it to the work that it has been given. Call it as each turn of the loop ends. */
  void wake() {
    if (hasWork()) {
      bell.ring();
    }
  }

  private boolean hasWork() {
    return !urgentLines.isEmpty() || !otherLines.isEmpty();
  }

  private void serveSlice() {
    long untilMicros = thread.nowMicros() + SLICE_MICROS;
    do {
      Line urgent = urgentLines.poll();
      Line line = urgent != null ? urgent : otherLines.poll();
      if (line == null) {
        return;
      }
      line.serve();
    } while (thread.nowMicros() < untilMicros);
  }

  /** Writes what waits, and closes its sockets. */
  void close() {
    inbound.close();
    thread.stopActions();
    thread
        .eventLoop()
        .execute(
            () -> Stream.concat(urgentLines.stream(), otherLines.stream()).forEach(Line::serve));
    thread.close();
  }

  private final class Line implements Carrier {
    private final Queue<Runnable> steps = new ConcurrentLinkedQueue<>();
    private final Runnable flush;

    Line(Runnable flush) {
      this.flush = flush;
    }

    @Override
    public void toSocket(Runnable step, boolean urgent) {
      steps.add(step);
      (urgent ? urgentLines : otherLines).add(this);
      if (urgent) {
        bell.ring();
      }
    }

    void serve() {
      for (Runnable step; (step = steps.poll()) != null; ) {
        step.run();
      }
      flush.run();
    }

    @Override
    public void toLoop(Runnable event, int bytes) {
      inbound.add(event, bytes);
    }

    /** Hundreds of other sockets may be ready. */
    @Override
    public void readEnded() {
      Line urgent = urgentLines.poll();
      if (urgent != null) {
        thread.run(urgent::serve);
      }
    }
  }
}
