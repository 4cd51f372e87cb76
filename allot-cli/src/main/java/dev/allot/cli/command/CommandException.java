package dev.allot.cli.command;

/** A command cannot do as asked. The message is for the user. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }
}
