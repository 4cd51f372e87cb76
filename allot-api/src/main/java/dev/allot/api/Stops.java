package dev.allot.api;

import java.time.Duration;
import java.util.List;

/**
 * The peers that have asked for leave to stop, and are not back yet.
 *
 * @param pool running, stopping or stopped
 * @param heldBy what holds up the rest, in sentences
 * @param stuck nothing will change until peers that are overdue come back, or are cancelled
 */
public record Stops(long epoch, String pool, List<Stop> stops, List<String> heldBy, boolean stuck) {
  /**
   * A peer that is to stay down exits this long after it has stopped, so that others hear of it.
   */
  public static final Duration LINGER = Duration.ofSeconds(5);

  /** With only the stop of the peer that has this disk. */
  public Stops of(String disk) {
    List<Stop> own = stops.stream().filter(stop -> stop.disk().equals(disk)).toList();
    return new Stops(epoch, pool, own, heldBy, stuck);
  }

  /**
   * One peer's stop.
   *
   * @param stage queued, finishing, ready, granted, away, failing or silent
   * @param restart whether its service manager is to start it again
   * @param sinceMs when it reached that stage
   * @param overdue it is away or failing, and should have been back and well
   */
  public record Stop(
      String id,
      String disk,
      String host,
      String address,
      String stage,
      boolean restart,
      long sinceMs,
      boolean overdue) {
    public boolean hasLeft() {
      return stage.equals("away");
    }

    /** It was removed before it could stop, or missed the pool's stop, and may still run. */
    public boolean fellSilent() {
      return stage.equals("silent");
    }
  }
}
