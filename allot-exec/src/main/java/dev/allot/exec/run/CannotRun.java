package dev.allot.exec.run;

/** A command that fails before it begins, through no fault of the peer. */
public final class CannotRun extends Exception {
  static final int CODE = 126;
  static final int NOT_FOUND_CODE = 127;
  private static final long serialVersionUID = 1;

  private final int code;

  public CannotRun(String reason) {
    this(CODE, reason);
  }

  CannotRun(int code, String reason) {
    super(reason, null, false, false);
    this.code = code;
  }

  int code() {
    return code;
  }
}
