package dev.allot.exec.account;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.allot.api.Sender;
import dev.allot.env.Runner;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.host.TaskUser.Role;
import dev.allot.exec.linux.FileStatus;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.lane.Identities;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whom a task runs as. The first of these counts: its token's account, its lane's, the
 * peer's {@code --task-user}, the {@link PoolOwner}, and the lane's own identity.
 */
public final class TaskUsers {
  public static final TaskUsers DEFAULT = new TaskUsers(Map.of(), List.of(), null);

  /** Above what systemd, SSSD and the ranges of containers take, and below 2^31. */
  static final int FIRST_LANE_UID = 2_100_000_000;

  /** For a container that has only 65,536 numbers. Its accounts begin at 1,000. */
  private static final int FIRST_LANE_UID_IN_CONTAINER = 30_000;

  private static final int OTHER_BITS = 0007;
  private static final int GROUP_AND_OTHER_BITS = 0077;
  private static final String ALL_LANES = "";
  private static final String GROUP_MARK = "@";
  private static final UnixAccount PEER =
      UnixAccount.of(System.getProperty("user.name"), TaskUser.PEER_UID);

  /** Accounts as they were last found, by the path of a lane or group. */
  private final Map<String, UnixAccount> bySubtree;

  /** The accounts, and groups of accounts, that a token or the lane file may name. */
  private final List<String> allowed;

  private final @Nullable PoolOwner owner;
  private final NameService names = new NameService();
  private final Map<Integer, TaskUser> lanes = new ConcurrentHashMap<>();

  private TaskUsers(
      Map<String, UnixAccount> bySubtree, List<String> allowed, @Nullable PoolOwner owner) {
    this.bySubtree = bySubtree;
    this.allowed = allowed;
    this.owner = owner;
  }

  /**
   * Throws {@link IllegalArgumentException} at a mistake.
   *
   * @param words of the form {@code NAME} or {@code LANE=NAME}; the last for a lane counts
   * @param ownerHome the home of whoever started a local pool
   * @throws IOException if an account in the words is unknown. A later start may find it, as a
   *     directory that is down can look like one without it.
   */
  public static TaskUsers parse(List<String> words, List<String> allowed, @Nullable Path ownerHome)
      throws IOException {
    Map<String, UnixAccount> bySubtree = new ConcurrentHashMap<>();
    for (String word : words) {
      int equals = word.indexOf('=');
      String lane = word.substring(0, Math.max(0, equals));
      String name = word.substring(equals + 1);
      checkArgument(
          !name.isEmpty() && !lane.startsWith("/") && !lane.endsWith("/"),
          "--task-user: '%s' is not NAME or LANE=NAME",
          word);
      UnixAccount account = UnixAccount.named(name);
      if (account == null) {
        throw new IOException("--task-user: " + noAccount(name));
      }
      check("--task-user", account);
      bySubtree.put(lane, account);
    }
    var users =
        new TaskUsers(
            bySubtree, List.copyOf(allowed), ownerHome == null ? null : new PoolOwner(ownerHome));
    var _ = users.unknownAllowed();
    return users;
  }

  /** What {@code --allow-account} names that the host does not know yet. */
  public List<String> unknownAllowed() {
    List<String> unknown = new ArrayList<>();
    for (String name : allowed) {
      try {
        UnixAccount user = name.startsWith(GROUP_MARK) ? null : names.user(name);
        if (user != null) {
          check("--allow-account", user);
        } else if (groupOf(name) == null) {
          unknown.add(name);
        }
      } catch (IOException _) {
        unknown.add(name);
      }
    }
    return unknown;
  }

  private static void check(String option, UnixAccount account) {
    String problem = problemWith(account);
    checkArgument(problem == null, "%s: %s", option, problem);
  }

  private static @Nullable String problemWith(UnixAccount account) {
    if (account.uid() == TaskUser.ROOT_UID) {
      return "tasks never run as root, which the account " + account.name() + " is";
    }
    return TaskUser.mayBe(account.uid()) ? null : onlyRootCan(account.name());
  }

  private static String onlyRootCan(String name) {
    return "only a root peer can run tasks as " + name;
  }

  private static String noAccount(String name) {
    return "this host has no account named " + name;
  }

  /** Whether all tasks have the same groups, so that what one may open, any may. */
  public boolean areAlike() {
    return !TaskUser.PEER_IS_ROOT || (subtrees().isEmpty() && allowed.isEmpty() && owner == null);
  }

  /** The lanes and groups that the operator named. */
  public Set<String> subtrees() {
    return Set.copyOf(bySubtree.keySet().stream().filter(lane -> !lane.equals(ALL_LANES)).toList());
  }

  /** Whether the file's owner and mode keep out every account but root that this peer gives. */
  public boolean areShutOutBy(FileStatus file) {
    // A named account may have, or later join, any group.
    boolean named = !TaskUser.PEER_IS_ROOT || !bySubtree.isEmpty() || !allowed.isEmpty();
    return (file.mode() & (named ? GROUP_AND_OTHER_BITS : OTHER_BITS)) == 0 && !mayGive(file.uid());
  }

  private boolean mayGive(int uid) {
    int firstLane = UidMap.FULL ? FIRST_LANE_UID : FIRST_LANE_UID_IN_CONTAINER;
    return TaskUser.mayBe(uid)
        && (!TaskUser.PEER_IS_ROOT
            || !allowed.isEmpty()
            || uid >= firstLane
            || bySubtree.values().stream().anyMatch(account -> account.uid() == uid));
  }

  /** Whether a task whose token or lane names this account could not start here just now. */
  public boolean refuses(String name) {
    try {
      requireAllowed("token", name);
      return false;
    } catch (AccountRefused _) {
      return true;
    }
  }

  public TaskUser of(Runner.Launch launch) throws IOException, AccountRefused {
    Sender sender = launch.sender();
    if (sender != null && sender.account() != null) {
      UnixAccount account = requireAllowed("token", sender.account());
      String shell = account.shell().endsWith("sh") ? account.shell() : "/bin/sh";
      return new TaskUser(account, Role.PERSON, Map.of("HOME", account.home(), "SHELL", shell), "");
    }
    if (launch.account() != null) {
      return given(requireAllowed("lane", launch.account()), Role.TEAM);
    }
    String subtree = nearest(launch.lane());
    if (subtree != null) {
      return given(accountOf(subtree), subtree.equals(ALL_LANES) ? Role.COMMON : Role.TEAM);
    }
    int uid = TaskUser.PEER_IS_ROOT ? laneUid(launch.laneId()) : -1;
    if (owner != null && owner.isNeededBy(launch, uid)) {
      return new TaskUser(PEER, Role.OWNER, owner.variables(), "");
    }
    return TaskUser.PEER_IS_ROOT
        ? lanes.computeIfAbsent(uid, _ -> laneIdentity(launch.laneId(), uid))
        : given(PEER, Role.COMMON);
  }

  /** An account that is not the sender's own. */
  private TaskUser given(UnixAccount account, Role role) {
    String orFolder = owner != null && role == Role.LANE ? "give --cwd a folder of yours, or " : "";
    String wayOut =
        "; to run as yourself, %ssubmit with a token from `allot token create NAME --lane LANE --account USER`, to peers that have --allow-account USER"
            .formatted(orFolder);
    return new TaskUser(account, role, Map.of(), TaskUser.PEER_IS_ROOT ? wayOut : "");
  }

  private UnixAccount requireAllowed(String namedBy, String name) throws AccountRefused {
    try {
      if (isAllowed(name)) {
        return find(name);
      }
    } catch (IOException e) {
      throw new AccountRefused(String.valueOf(e.getMessage()));
    }
    throw new AccountRefused(
        "its %s's account is %s, and %s"
            .formatted(
                namedBy,
                name,
                TaskUser.PEER_IS_ROOT
                    ? "this peer has no --allow-account " + name
                    : onlyRootCan(name) + ", with --allow-account " + name));
  }

  private boolean isAllowed(String name) throws IOException {
    if (!TaskUser.PEER_IS_ROOT) {
      return name.equals(PEER.name());
    }
    if (allowed.contains(name)) {
      return true;
    }
    for (String entry : allowed) {
      Integer group = groupOf(entry);
      UnixAccount user = group == null ? null : names.user(name);
      if (user != null && user.groups().contains(group)) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Integer groupOf(String entry) throws IOException {
    return entry.startsWith(GROUP_MARK) ? names.group(entry.substring(1)) : null;
  }

  /** The pool does not place tasks by these accounts, so a gap in the host's lists is bridged. */
  private UnixAccount accountOf(String subtree) {
    UnixAccount last = requireNonNull(bySubtree.get(subtree));
    try {
      UnixAccount found = find(last.name());
      bySubtree.put(subtree, found);
      return found;
    } catch (IOException | AccountRefused _) {
      return last;
    }
  }

  private UnixAccount find(String name) throws IOException, AccountRefused {
    UnixAccount user = names.user(name);
    if (user == null) {
      throw new AccountRefused(
          noAccount(name) + "; add it there, or mend the host's directory service");
    }
    String problem = problemWith(user);
    if (problem != null) {
      throw new AccountRefused(problem);
    }
    return user;
  }

  private @Nullable String nearest(String lane) {
    if (bySubtree.containsKey(lane)) {
      return lane;
    }
    return lane.equals(ALL_LANES)
        ? null
        : nearest(lane.substring(0, Math.max(0, lane.lastIndexOf('/'))));
  }

  private TaskUser laneIdentity(int laneId, int uid) {
    UnixAccount account = UnixAccount.of("allot-" + laneId, uid);
    LaneNames.tellHost(account);
    return given(account, Role.LANE);
  }

  private static int laneUid(int laneId) throws IOException {
    int number = UidMap.FULL ? laneId : Identities.inContainer(laneId);
    if (number < 0
        || number >= (UidMap.FULL ? Integer.MAX_VALUE - FIRST_LANE_UID : Identities.IN_CONTAINER)) {
      throw new IOException("it has no user number left for lane " + laneId + "; see --task-user");
    }
    return number + (UidMap.FULL ? FIRST_LANE_UID : FIRST_LANE_UID_IN_CONTAINER);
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
