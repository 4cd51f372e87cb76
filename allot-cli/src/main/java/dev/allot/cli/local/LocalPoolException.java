package dev.allot.cli.local;

/** A local pool did not do as told. The message is fit to show to a user. */
public final class LocalPoolException extends RuntimeException {
  public LocalPoolException(String message) {
    super(message);
  }
}
