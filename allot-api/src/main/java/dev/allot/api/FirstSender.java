package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Who sent the task that another one repeats.
 *
 * @param name the token's; empty if the task is from before tokens were recorded
 * @param account the Unix account that the token had, or empty if it had none. Null if the task is
 *     from before accounts were recorded.
 * @param lane tells the task's lane from a later one of its name; null if it is not known
 * @param hold if the task was sent held, this tells which releases of its job came after that
 * @param jobIds those of the jobs that each name in its waits meant
 */
public record FirstSender(
    String name,
    @Nullable String account,
    @Nullable String lane,
    @Nullable String hold,
    @Since(6) @Nullable Map<String, List<Long>> jobIds) {
  /** For an old result, which names no lane, of a caller that has found it in today's. */
  public static final String PRESENT_LANE = "present";

  public FirstSender(String name, @Nullable String account, @Nullable String lane) {
    this(name, account, lane, null, null);
  }

  public FirstSender withJobIds(@Nullable Map<String, List<Long>> ids) {
    return new FirstSender(name, account, lane, hold, ids);
  }

  public static FirstSender of(@Nullable Sender sender, long laneSerial, @Nullable Long heldIn) {
    String lane = Long.toString(laneSerial);
    String hold = heldIn == null ? null : heldIn.toString();
    return sender == null
        ? new FirstSender("", "", lane, hold, null)
        : new FirstSender(
            sender.name(), requireNonNullElse(sender.account(), ""), lane, hold, null);
  }
}
