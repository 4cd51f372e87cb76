package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks that peers stop or restart, each when the pool can spare it.
 *
 * @param peers hosts, ids, addresses or URLs. A host stands for all its peers.
 * @param all every member, in place of those
 * @param percent how much of the pool may be out of service at once
 * @param taskWait how long each waits for its tasks, such as {@code 10m}; null for no limit
 * @param epoch that of {@link Stops}. Peers that have joined or been asked since are left alone, so
 *     the request is safe to repeat.
 */
public record StopRequest(
    List<String> peers,
    boolean all,
    @Nullable Integer percent,
    @Nullable String taskWait,
    @Nullable Long epoch) {
  public static final int DEFAULT_PERCENT = 10;
  public static final StopRequest ALL = new StopRequest(List.of(), true, null, null, null);

  public StopRequest {
    peers = requireNonNullElse(peers, List.of());
  }

  /** What is asked. */
  public enum Action {
    RESTART,
    STOP,
    CANCEL
  }

  public static StopRequest of(String... peers) {
    return new StopRequest(List.of(peers), false, null, null, null);
  }

  public StopRequest withPercent(int most) {
    return new StopRequest(peers, all, most, taskWait, epoch);
  }

  public StopRequest withTaskWait(Duration limit) {
    return new StopRequest(peers, all, percent, Times.format(limit.toMillis()), epoch);
  }

  public StopRequest asOf(long knownEpoch) {
    return new StopRequest(peers, all, percent, taskWait, knownEpoch);
  }
}
