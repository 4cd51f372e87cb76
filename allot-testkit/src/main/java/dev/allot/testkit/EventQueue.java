package dev.allot.testkit;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Pending events in order of time. A wheel of buckets keeps the heap down to the current bucket, so
 * the cost of an event does not grow with the pool.
 */
final class EventQueue {
  private static final int BUCKET_SHIFT = 10;
  private static final int BUCKETS = 1 << 13;

  private final PriorityQueue<Event> current = new PriorityQueue<>();
  private final @Nullable Event[] wheel = new Event[BUCKETS];
  private final PriorityQueue<Event> beyondWheel = new PriorityQueue<>();
  private long currentBucket;
  private long firstBucketBeyond = Long.MAX_VALUE;
  private long nextSequence;
  private int sweepAt = BUCKETS;

  void add(long atMicros, Event event) {
    event.atMicros = atMicros;
    event.sequence = nextSequence++;
    long bucket = atMicros >> BUCKET_SHIFT;
    if (bucket <= currentBucket) {
      current.add(event);
    } else if (bucket - currentBucket < BUCKETS) {
      int slot = (int) bucket & (BUCKETS - 1);
      event.next = wheel[slot];
      wheel[slot] = event;
    } else {
      beyondWheel.add(event);
      firstBucketBeyond = Math.min(firstBucketBeyond, bucket);
      // Each change of a long task's speed cancels a timer, and a large pool would hold millions.
      if (beyondWheel.size() > sweepAt) {
        beyondWheel.removeIf(each -> each.cancelled);
        sweepAt = BUCKETS + 2 * beyondWheel.size();
      }
    }
  }

  /** Removes the earliest event, or returns null if none is due by the limit. */
  @Nullable Event poll(long limitMicros) {
    while (current.isEmpty() && currentBucket < limitMicros >> BUCKET_SHIFT) {
      currentBucket++;
      if (wheel[(int) currentBucket & (BUCKETS - 1)] != null
          || currentBucket >= firstBucketBeyond) {
        turnWheel();
      }
    }
    Event first = current.peek();
    return first == null || first.atMicros > limitMicros ? null : current.poll();
  }

  private void turnWheel() {
    int slot = (int) currentBucket & (BUCKETS - 1);
    Event event = wheel[slot];
    wheel[slot] = null;
    while (event != null) {
      Event next = event.next;
      event.next = null;
      if (!event.cancelled) {
        current.add(event);
      }
      event = next;
    }
    while (!beyondWheel.isEmpty() && beyondWheel.peek().atMicros >> BUCKET_SHIFT <= currentBucket) {
      current.add(beyondWheel.remove());
    }
    firstBucketBeyond =
        beyondWheel.isEmpty() ? Long.MAX_VALUE : beyondWheel.peek().atMicros >> BUCKET_SHIFT;
  }
}
