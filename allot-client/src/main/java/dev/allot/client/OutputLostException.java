package dev.allot.client;

import java.io.IOException;

/** What was written is not the whole output of the attempt that counts. */
public final class OutputLostException extends IOException {
  OutputLostException(String message) {
    super(message);
  }
}
