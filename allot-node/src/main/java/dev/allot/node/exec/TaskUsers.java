package dev.allot.node.exec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import dev.allot.env.Runner;
import dev.allot.node.exec.linux.Account;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whom each lane's tasks run as. */
public final class TaskUsers {
  public static final TaskUsers DEFAULT = new TaskUsers(Map.of(), Map.of());

  /** Above what systemd, SSSD and the ranges of containers take, and below 2^31. */
  static final int FIRST_LANE_UID = 2_100_000_000;

  /** For a container that has only 65,536 numbers. Its accounts begin at 1,000. */
  private static final int FIRST_LANE_UID_IN_CONTAINER = 30_000;

  private static final int LAST_LANE_UID_IN_CONTAINER = 59_999;
  private static final String ALL_LANES = "";
  private static final TaskUser PEER =
      new TaskUser(
          new Account(System.getProperty("user.name"), TaskUser.PEER_UID, -1, List.of()),
          false,
          true);

  /** By the path of a lane or group. */
  private final Map<String, Account> bySubtree;

  /** Those that the lane file may name. */
  private final Map<String, Account> allowed;

  private TaskUsers(Map<String, Account> bySubtree, Map<String, Account> allowed) {
    this.bySubtree = bySubtree;
    this.allowed = allowed;
  }

  /**
   * Looks up every account, and throws {@link IllegalArgumentException} at a mistake.
   *
   * @param words of the form {@code NAME} or {@code LANE=NAME}; the last for a lane counts
   */
  public static TaskUsers parse(List<String> words, List<String> allowedNames) {
    Map<String, Account> bySubtree = new HashMap<>();
    for (String word : words) {
      int equals = word.indexOf('=');
      String lane = word.substring(0, Math.max(0, equals));
      String name = word.substring(equals + 1);
      checkArgument(
          !name.isEmpty() && !lane.startsWith("/") && !lane.endsWith("/"),
          "--task-user: '%s' is not NAME or LANE=NAME",
          word);
      bySubtree.put(lane, lookUp("--task-user", name));
    }
    Map<String, Account> allowed = new HashMap<>();
    allowedNames.forEach(name -> allowed.put(name, lookUp("--allow-account", name)));
    return new TaskUsers(bySubtree, allowed);
  }

  private static Account lookUp(String option, String name) {
    try {
      Account account = Account.named(name);
      checkArgument(
          account.uid() != TaskUser.ROOT_UID,
          "%s: tasks never run as root, which the account %s is",
          option,
          name);
      checkArgument(
          TaskUser.mayBe(account.uid()), "%s: only a root peer can run tasks as %s", option, name);
      return account;
    } catch (IOException e) {
      throw new IllegalArgumentException(option + ": " + e.getMessage(), e);
    }
  }

  /** The lanes and groups that the operator named. */
  public Set<String> subtrees() {
    return Set.copyOf(bySubtree.keySet().stream().filter(lane -> !lane.equals(ALL_LANES)).toList());
  }

  TaskUser of(Runner.Launch launch) throws IOException, CannotRun {
    String wanted = launch.account();
    if (wanted != null && !allowed.containsKey(wanted)) {
      throw new CannotRun(
          "its lane's account is %s, and this peer has no --allow-account %s"
              .formatted(wanted, wanted));
    }
    if (!TaskUser.PEER_IS_ROOT) {
      return PEER;
    }
    Account own = wanted != null ? allowed.get(wanted) : nearest(launch.request().lane());
    if (own != null) {
      return new TaskUser(own, false, false);
    }
    Account common = bySubtree.get(ALL_LANES);
    if (common != null) {
      return new TaskUser(common, false, true);
    }
    int uid = laneUid(launch.laneId());
    return new TaskUser(
        new Account("allot-" + launch.laneId(), uid, uid, List.of(uid)), true, false);
  }

  private @Nullable Account nearest(String lane) {
    if (lane.equals(ALL_LANES)) {
      return null;
    }
    Account account = bySubtree.get(lane);
    return account != null
        ? account
        : nearest(lane.substring(0, Math.max(0, lane.lastIndexOf('/'))));
  }

  private static int laneUid(int laneId) throws IOException {
    long uid = (long) laneId + (UidMap.FULL ? FIRST_LANE_UID : FIRST_LANE_UID_IN_CONTAINER);
    if (laneId < 0 || uid > (UidMap.FULL ? Integer.MAX_VALUE : LAST_LANE_UID_IN_CONTAINER)) {
      throw new IOException("it has no user number left for lane " + laneId + "; see --task-user");
    }
    return (int) uid;
  }

  /** Which user numbers exist where the peer runs. */
  private static final class UidMap {
    static final boolean FULL = reachesLanes();

    private static boolean reachesLanes() {
      try {
        return Files.readAllLines(Path.of("/proc/self/uid_map")).stream()
            .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
            .anyMatch(
                range ->
                    Long.parseLong(range.get(0)) + Long.parseLong(range.get(2)) > FIRST_LANE_UID);
      } catch (IOException _) {
        // The kernel has no user namespaces.
        return true;
      }
    }
  }
}
