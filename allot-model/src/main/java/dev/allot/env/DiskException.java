package dev.allot.env;

import org.jspecify.annotations.Nullable;

/** The disk cannot do what was asked. The message names the file and the cause. */
public final class DiskException extends RuntimeException {
  private final boolean damaged;

  public DiskException(String message, boolean damaged, @Nullable Throwable cause) {
    super(message, cause);
    this.damaged = damaged;
  }

  /** True if stored data is unreadable; false if it is intact but the disk is full or failing. */
  public boolean damaged() {
    return damaged;
  }
}
