package dev.allot.peer;

import dev.allot.api.Since;
import dev.allot.env.Address;
import dev.allot.env.Message;
import org.jspecify.annotations.Nullable;

/** How neighbours compare their dates. */
public sealed interface ClockMessage extends Message {
  /** The time is by the asker's monotonic clock. It may be too new for the other's view. */
  record AskDate(long askedAtMicros, Address replyTo) implements ClockMessage {}

  /**
   * What the machine's own clock says, and what that peer takes for the pool's date once it is
   * sure. A worker is told that date in place of the clock.
   */
  record TellDate(long askedAtMicros, long wallMicros, @Since(6) @Nullable Long poolMicros)
      implements ClockMessage {}
}
