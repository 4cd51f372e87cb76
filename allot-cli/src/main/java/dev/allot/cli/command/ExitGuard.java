package dev.allot.cli.command;

import com.google.common.util.concurrent.Uninterruptibles;

/** Cleans up if the process is told to end, as by Ctrl-C, while the guard is open. */
public final class ExitGuard implements AutoCloseable {
  private final Thread hook;

  public ExitGuard(Runnable cleanUp) {
    hook = new Thread(cleanUp, "clean-up");
    Runtime.getRuntime().addShutdownHook(hook);
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException exiting) {
      // Waiting here keeps the failures that the clean-up causes from being reported.
      Uninterruptibles.joinUninterruptibly(Thread.currentThread());
    }
  }
}
