package dev.allot.cli.input;

import dev.allot.api.ApiException;

/**
 * Arguments, variables and paths, in which Java has already replaced any byte that is not UTF-8.
 */
public final class SystemText {
  private static final char REPLACEMENT_CHARACTER = '\ufffd';

  private SystemText() {}

  /** Returns the text, or throws {@link ApiException} if it is no longer what the user gave. */
  public static String exact(String what, String text) {
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw ApiException.invalid(
          what + " is not UTF-8, so it would arrive changed; pass such bytes with --stdin");
    }
    return text;
  }
}
