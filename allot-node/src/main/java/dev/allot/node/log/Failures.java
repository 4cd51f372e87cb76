package dev.allot.node.log;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** Words for failures whose own message is only a path, or is buried under wrappers. */
public final class Failures {
  private Failures() {}

  public static String reason(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return switch (cause) {
      case NoSuchFileException _ -> "no such file or folder";
      case AccessDeniedException _ -> "permission denied";
      case FileAlreadyExistsException _ -> "a file is in the way";
      case FileSystemException e when e.getReason() != null -> e.getReason();
      default -> requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
    };
  }
}
