package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FirstSender;
import dev.allot.api.Sender;
import dev.allot.api.TaskRequest;
import dev.allot.env.Sealer;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneRules;
import dev.allot.lane.LaneTree;
import dev.allot.task.AttemptToken;
import dev.allot.task.TaskRules;
import dev.allot.view.PoolConfig;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task that is run again under the account that it had. The admin's rerun counts as the
 * first sender's, and any other token must have that sender's account. Its rerun counts as its own,
 * unless entering that would show it secrets which it could not read in the first task.
 */
final class Senders {
  private Senders() {}

  /** The senders as which the tasks run. Throws {@link ApiException} if one may not. */
  static List<Optional<Sender>> of(
      List<TaskRequest> tasks, Caller caller, PoolConfig poolConfig, Sealer sealer) {
    return IntStream.range(0, tasks.size())
        .mapToObj(
            place -> Optional.ofNullable(of(tasks.get(place), caller, place, poolConfig, sealer)))
        .toList();
  }

  /**
   * The hash of the token on which the token of a sender's job depends, and whose account it has.
   * That is the sender's own, or none if it is gone, as whoever can enter a job could renew its
   * token for ever. Only a team's rerun of another's job depends on that team.
   */
  static String sourceOf(@Nullable Sender sender, Caller caller, PoolConfig poolConfig) {
    if (sender == null
        || sender.equals(Sender.ADMIN)
        || !(caller.admin() || sender.equals(caller.sender()))) {
      return caller.tokenHash();
    }
    return tokenOf(sender, poolConfig).map(PoolConfig.TeamToken::hash).orElse("");
  }

  /** The lane or group whose singletons a task joins. The admin's rerun joins its sender's. */
  static String scopeOf(@Nullable Sender sender, Caller caller, PoolConfig poolConfig) {
    return tokenOf(caller.admin() ? sender : null, poolConfig)
        .map(PoolConfig.TeamToken::lane)
        .orElse(caller.visible());
  }

  private static Optional<PoolConfig.TeamToken> tokenOf(
      @Nullable Sender sender, PoolConfig poolConfig) {
    return poolConfig.tokens().stream()
        .filter(token -> new Sender(token.name(), token.account()).equals(sender))
        .findFirst();
  }

  private static @Nullable Sender of(
      TaskRequest task, Caller caller, int place, PoolConfig poolConfig, Sealer sealer) {
    FirstSender first = task.firstSender();

    if (first == null) {
      return caller.sender();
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
    Sender owner =
        first.name().isEmpty() ? null : new Sender(first.name(), Strings.emptyToNull(account));
    if (caller.admin()) {
      return owner;
    }
    Sender sender = caller.sender();
    String own = accountOf(sender);
    if (!account.equals(own)) {
      throw new ApiException(
          ApiError.Code.FORBIDDEN,
          field
              + "the task ran under %s, and this token's tasks run under %s; its submitter or the admin can run it again"
                  .formatted(describe(account), describe(own)));
    }
    if (!(caller.reruns() || caller.sealed().test(place))
        || (sender != null && sender.mayEnterTaskOf(owner))
        || !holdsSecret(task, sealer)) {
      return sender;
    }
    if (!caller.reruns()) {
      // A seal leaves the hosts and needs free, so the secrets could be sent to any worker.
      throw new ApiException(
          ApiError.Code.FORBIDDEN,
          field
              + "the task has another's secrets, so this token can repeat it only by POST /v1/jobs/rerun");
    }
    // The admin's tasks can have the pool owner's account, which no team may set to work.
    return Sender.ADMIN.equals(owner) ? null : owner;
  }

  private static boolean holdsSecret(TaskRequest task, Sealer sealer) {
    Map<String, String> variables =
        Maps.filterEntries(
            requireNonNullElse(task.env(), Map.<String, String>of()),
            each -> !AttemptToken.isStandIn(each.getKey(), each.getValue()));
    return !sealer.seal(variables).equals(variables);
  }

  private static String accountOf(@Nullable Sender sender) {
    return sender == null ? "" : Strings.nullToEmpty(sender.account());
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
