package dev.allot.cli.command;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.client.process.CallingProcess;

/** Cleans up if the process is told to end, as by Ctrl-C, while the guard is open. */
public final class ExitGuard implements AutoCloseable {
  private final Thread hook;

  public ExitGuard(Runnable cleanUp) {
    hook = new Thread(cleanUp, "clean-up");
    CallingProcess.current().addExitHook(hook);
  }

  @Override
  public void close() {
    if (!CallingProcess.current().removeExitHook(hook)) {
      // Waiting here keeps the failures that the clean-up causes from being reported.
      Uninterruptibles.joinUninterruptibly(Thread.currentThread());
    }
  }
}
