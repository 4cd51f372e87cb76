package dev.allot.cli.command;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.client.process.CallingProcess;
import java.time.Duration;

/** Cleans up if the process is told to end, as by Ctrl-C, while the guard is open. */
public final class ExitGuard implements AutoCloseable {
  private final Thread hook;

  public ExitGuard(Runnable cleanUp) {
    hook = new Thread(cleanUp, "clean-up");
    CallingProcess.current().addExitHook(hook);
  }

  @Override
  public void close() {
    CallingProcess caller = CallingProcess.current();
    if (!caller.removeExitHook(hook)) {
      // Waiting here keeps the failures that the clean-up causes from being reported.
      while (!caller.isGone()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
      throw new CallingProcess.Gone();
    }
  }
}
