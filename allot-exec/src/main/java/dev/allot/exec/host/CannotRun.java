package dev.allot.exec.host;

/** A command that fails before it begins, through no fault of the peer. */
public final class CannotRun extends Exception {
  public static final int CODE = 126;
  public static final int NOT_FOUND_CODE = 127;
  private static final int KEPT_AT_EACH_END = 500;
  private static final long serialVersionUID = 1;

  private final int code;
  private final boolean overtaken;

  public CannotRun(String reason) {
    this(CODE, reason);
  }

  public CannotRun(int code, String reason) {
    this(code, reason, false);
  }

  private CannotRun(int code, String reason, boolean overtaken) {
    super(shortened(reason), null, false, false);
    this.code = code;
    this.overtaken = overtaken;
  }

  public static CannotRun asOvertaken(String reason) {
    return new CannotRun(CODE, reason, true);
  }

  /** Whether only this attempt cannot run, as one with a higher number has begun. */
  public boolean overtaken() {
    return overtaken;
  }

  /** It can quote a task's own words, between what failed and why. */
  private static String shortened(String reason) {
    int[] points = reason.codePoints().toArray();
    return points.length <= 2 * KEPT_AT_EACH_END
        ? reason
        : new String(points, 0, KEPT_AT_EACH_END)
            + "..."
            + new String(points, points.length - KEPT_AT_EACH_END, KEPT_AT_EACH_END);
  }

  public int code() {
    return code;
  }
}
