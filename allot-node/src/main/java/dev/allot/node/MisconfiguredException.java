package dev.allot.node;

import java.io.IOException;

/** A mistake in a peer's options, which starting it again would not mend. */
public final class MisconfiguredException extends IOException {
  MisconfiguredException(String message) {
    super(message);
  }
}
