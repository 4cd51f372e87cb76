package dev.allot.peer;

import dev.allot.env.Address;
import dev.allot.env.Message;

/** How neighbours compare their dates. */
public sealed interface ClockMessage extends Message {
  /** The time is by the asker's monotonic clock. It may be too new for the other's view. */
  record AskDate(long askedAtMicros, Address replyTo) implements ClockMessage {}

  /** What the machine's own clock says. */
  record TellDate(long askedAtMicros, long wallMicros) implements ClockMessage {}
}
