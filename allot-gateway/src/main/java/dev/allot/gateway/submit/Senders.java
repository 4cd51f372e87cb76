package dev.allot.gateway.submit;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FirstSender;
import dev.allot.api.Sender;
import dev.allot.api.TaskRequest;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneRules;
import dev.allot.lane.LaneTree;
import dev.allot.task.TaskRules;
import dev.allot.view.PoolConfig;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task that is run again under the account that it had. The admin's rerun counts as the
 * first sender's, and any other token must have that sender's account.
 */
public final class Senders {
  private Senders() {}

  /** The senders as which the tasks run. Throws {@link ApiException} if one may not. */
  static List<Optional<Sender>> of(
      List<TaskRequest> tasks, @Nullable Sender caller, PoolConfig poolConfig) {
    return IntStream.range(0, tasks.size())
        .mapToObj(place -> Optional.ofNullable(of(tasks.get(place), caller, place, poolConfig)))
        .toList();
  }

  /** The lane or group that a token can see, which has been allowed to use this lane. */
  public static String visibleTo(@Nullable Sender sender, String used, PoolConfig poolConfig) {
    if (sender == null || sender.equals(Sender.ADMIN)) {
      return "";
    }
    return poolConfig.tokens().stream()
        .filter(token -> token.name().equals(sender.name()))
        .map(PoolConfig.TeamToken::lane)
        .filter(lane -> Lane.within(used, lane))
        .findFirst()
        .orElse(used);
  }

  private static @Nullable Sender of(
      TaskRequest task, @Nullable Sender caller, int place, PoolConfig poolConfig) {
    FirstSender first = task.firstSender();

    if (first == null) {
      return caller;
    }
    String field = "tasks[" + place + "].first_sender: ";
    if (isLaterLane(task.lane(), first.lane(), poolConfig.lanes())) {
      throw new ApiException(
          ApiError.Code.FORBIDDEN,
          field
              + "the task may be of an earlier lane %s, which was removed; submit it anew"
                  .formatted(task.lane()));
    }
    String account =
        first.account() != null ? first.account() : accountOf(first.name(), poolConfig);
    if (account == null) {
      throw new ApiException(
          ApiError.Code.FORBIDDEN,
          field
              + "the token that sent the task is gone, so its account is not known; submit it anew");
    }
    if (!isPossible(first.name(), account)) {
      throw ApiException.invalid(field + "must be as the task's request shows it");
    }
    if (Sender.ADMIN.equals(caller)) {
      return first.name().isEmpty()
          ? null
          : new Sender(first.name(), account.isEmpty() ? null : account);
    }
    String own = caller == null ? "" : Strings.nullToEmpty(caller.account());
    if (!account.equals(own)) {
      throw new ApiException(
          ApiError.Code.FORBIDDEN,
          field
              + "the task ran under %s, and this token's tasks run under %s; its submitter or the admin can run it again"
                  .formatted(describe(account), describe(own)));
    }
    return caller;
  }

  /** A new lane of the same name may be another team's, and has another identity. */
  private static boolean isLaterLane(String path, @Nullable String firstSerial, LaneTree lanes) {
    Long serial = firstSerial == null ? null : Longs.tryParse(firstSerial);
    if (serial == null) {
      return lanes.passedOn(path) && !FirstSender.PRESENT_LANE.equals(firstSerial);
    }
    Lane now = lanes.leaf(path);
    return now != null
        && now.serial() > serial
        && lanes.all().stream()
            .noneMatch(lane -> lane.serial() == serial && !lane.sentTo().equals(path));
  }

  private static boolean isPossible(String name, String account) {
    return name != null
        && TaskRules.nameProblem("name", name.isEmpty() ? null : name) == null
        && (account.isEmpty() || (LaneRules.isAccountName(account) && !account.equals("root")));
  }

  /** For a result from before data format 4, which has at most its token's name. */
  private static @Nullable String accountOf(@Nullable String token, PoolConfig poolConfig) {
    if (Strings.isNullOrEmpty(token) || token.equals(Sender.ADMIN.name())) {
      return "";
    }
    return poolConfig.tokens().stream()
        .filter(each -> each.name().equals(token) && !each.sinceFormat4())
        .map(each -> Strings.nullToEmpty(each.account()))
        .findFirst()
        .orElse(null);
  }

  private static String describe(String account) {
    return account.isEmpty() ? "the lane's identity" : "the account " + account;
  }
}
