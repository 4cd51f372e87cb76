package dev.allot.node.net;

import dev.allot.node.loop.NettyLoop;

/** Joins one connection's socket to the protocol's loop. Each way, work keeps its order. */
interface Carrier {
  /** Runs the step on the socket's thread, and flushes what it writes. Call it on the loop. */
  void toSocket(Runnable step, boolean urgent);

  /**
   * Runs the event on the loop. Call it on the socket's thread.
   *
   * @param bytes about what it holds until then
   */
  void toLoop(Runnable event, int bytes);

  /** The socket has been read, and another may be next. */
  default void readEnded() {}

  /** For a socket that is on the loop itself. */
  static Carrier on(NettyLoop loop, Runnable flush) {
    return new Carrier() {
      @Override
      public void toSocket(Runnable step, boolean urgent) {
        step.run();
        flush.run();
      }

      @Override
      public void toLoop(Runnable event, int bytes) {
        loop.run(event);
      }
    };
  }
}
