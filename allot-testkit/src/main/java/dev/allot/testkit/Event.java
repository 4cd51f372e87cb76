package dev.allot.testkit;

import dev.allot.env.Loop;
import org.jspecify.annotations.Nullable;

/** Something that happens at one moment. Events of the same moment run in order of scheduling. */
abstract class Event implements Loop.Timer, Comparable<Event> {
  long atMicros;
  long sequence;
  boolean cancelled;

  /** The next event in the same bucket of the queue. */
  @Nullable Event next;

  abstract void fire();

  @Override
  public void cancel() {
    cancelled = true;
  }

  @Override
  public int compareTo(Event other) {
    return atMicros != other.atMicros
        ? Long.compare(atMicros, other.atMicros)
        : Long.compare(sequence, other.sequence);
  }
}
