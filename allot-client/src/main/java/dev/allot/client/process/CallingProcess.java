package dev.allot.client.process;

import java.nio.file.Path;

/**
 * The process that a user started. That is this JVM, unless a resident JVM runs the command for it.
 * Commands ask here for all that they would otherwise ask of the JVM, and {@code SharedJvmTest}
 * holds them to that.
 */
public class CallingProcess {
  private static final CallingProcess THIS_JVM = new CallingProcess();
  private static final ThreadLocal<CallingProcess> CURRENT =
      new InheritableThreadLocal<>() {
        @Override
        protected CallingProcess initialValue() {
          return THIS_JVM;
        }
      };

  /** Unwinds a thread whose calling process is gone. No command may catch it. */
  public static final class Gone extends Error {
    public Gone() {
      super("the calling process is gone", null, false, false);
    }
  }

  protected CallingProcess() {}

  public static CallingProcess current() {
    return CURRENT.get();
  }

  /** From now on this thread, and those that it starts, act for this process. */
  protected final void takeOverThread() {
    CURRENT.set(this);
  }

  public ProcessHandle handle() {
    return ProcessHandle.current();
  }

  /** Its folder in {@code /proc}. */
  public Path proc() {
    return Path.of("/proc/self");
  }

  public Path folder() {
    return Path.of("").toAbsolutePath();
  }

  /** The launcher says so, as Java cannot tell. */
  public boolean errorsGoToTerminal() {
    return Boolean.getBoolean("allot.terminal");
  }

  /** Once it is, nothing more may be sent in its name. */
  public boolean isGone() {
    return false;
  }

  /** The hook runs if a signal ends the process. Throws if one has come already. */
  public void addExitHook(Thread hook) {
    Runtime.getRuntime().addShutdownHook(hook);
  }

  /** False if a signal has come, so that the hook runs or has run. */
  public boolean removeExitHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
      return true;
    } catch (IllegalStateException _) {
      return false;
    }
  }
}
