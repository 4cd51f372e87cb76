package dev.allot.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A further command to run inside a running task.
 *
 * @param env added to the task's variables
 * @param cwd the task's working folder if null, and taken from there if relative
 * @param terminal if given, the command's three streams are a terminal of this size
 */
@Since(7)
public record ExecRequest(
    List<String> command,
    @Nullable Map<String, String> env,
    @Nullable String cwd,
    @Nullable WindowSize terminal) {
  /** The exit code if the command could not be started, or was lost before its end. */
  public static final int FAILED_CODE = 125;

  /** In characters. */
  @Since(7)
  public record WindowSize(int rows, int columns) {
    public static final int LARGEST = 0xffff;
  }
}
