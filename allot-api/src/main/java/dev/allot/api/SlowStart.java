package dev.allot.api;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Where the time went, from a task's arrival at its shard to its command's first instruction.
 *
 * @param refusedMs until the last peer that had no room for it, or answered late, was given up
 * @param queuedMs until it was given to its peer
 * @param commitMs until that was on three disks
 * @param deliveryMs until its peer heard of it
 * @param heldMs there, until a slot was free
 * @param inLineMs behind other launches
 * @param launchMs for its own launch, without the fetching of files or of an image
 */
@Since(7)
public record SlowStart(
    long refusedMs,
    long queuedMs,
    long commitMs,
    long deliveryMs,
    long heldMs,
    long inLineMs,
    long launchMs) {
  /** A quicker start needs no explanation. */
  public static final long FROM_MS = 50;

  /** The stages that took any time, in their order. */
  public Map<String, Long> stages() {
    Map<String, Long> stages = new LinkedHashMap<>();
    stages.put("refused", refusedMs);
    stages.put("queued", queuedMs);
    stages.put("commit", commitMs);
    stages.put("delivery", deliveryMs);
    stages.put("held", heldMs);
    stages.put("in_line", inLineMs);
    stages.put("launch", launchMs);
    stages.values().removeIf(ms -> ms == 0);
    return stages;
  }

  public long total() {
    return refusedMs + queuedMs + commitMs + deliveryMs + heldMs + inLineMs + launchMs;
  }
}
