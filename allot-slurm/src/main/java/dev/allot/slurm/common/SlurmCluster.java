package dev.allot.slurm.common;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.allot.api.Lanes;
import dev.allot.api.Peers;
import dev.allot.api.TaskSignal;
import dev.allot.api.Times;
import dev.allot.client.AllotClient;
import dev.allot.client.process.CallingProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The pool in Slurm's terms: lanes are accounts, and labels are partitions. */
public final class SlurmCluster {
  public static final String NAME = "allot";

  /** It has every peer. */
  public static final String DEFAULT_PARTITION = "all";

  /** The processes that srun has started, as the target of a signal. */
  public static final String STEPS = TaskSignal.BY_VARIABLE + "SLURM_STEP_ID";

  private SlurmCluster() {}

  /** The lanes to which the caller may submit. */
  public static List<String> accounts(AllotClient client) {
    return accounts(client.lanes());
  }

  public static List<String> accounts(Lanes lanes) {
    return leaves("", lanes.lanes()).sorted().toList();
  }

  /** The lane's own, or that of the nearest group above it. */
  public static Optional<Duration> timeLimitOf(String lane, Lanes lanes) {
    Optional<Duration> limit = Optional.empty();
    Map<String, Lanes.Node> nodes = lanes.lanes();
    for (String name : lane.split("/", -1)) {
      Lanes.Node node = requireNonNull(nodes.get(name));
      limit = node.timeLimit() == null ? limit : Optional.ofNullable(Times.parse(node.timeLimit()));
      nodes = node.isLeaf() ? Map.of() : node.children();
    }
    return limit;
  }

  private static Stream<String> leaves(String prefix, Map<String, Lanes.Node> nodes) {
    return nodes.entrySet().stream()
        .flatMap(
            node ->
                node.getValue().isLeaf()
                    ? Stream.of(prefix + node.getKey())
                    : leaves(prefix + node.getKey() + "/", node.getValue().children()));
  }

  /**
   * The lane with that path, or else the one whose path ends so, as Slurm's accounts have no paths.
   * If there is none, it is the name itself, which a removed lane may have had.
   */
  public static String laneOf(String account, List<String> lanes) {
    List<String> meant = lanesEndingWith(account, lanes);
    if (lanes.contains(account) || meant.isEmpty()) {
      return account;
    }
    if (meant.size() > 1) {
      throw new SlurmError(
          "Invalid account: '%s' may be %s or %s; give the lane's path"
              .formatted(account, meant.get(0), meant.get(1)));
    }
    return meant.getFirst();
  }

  private static List<String> lanesEndingWith(String account, List<String> lanes) {
    return lanes.stream().filter(lane -> ("/" + lane).endsWith("/" + account)).toList();
  }

  /** Its path, and the last part of that if it can mean no other lane. */
  public static List<String> namesOf(String lane, List<String> lanes) {
    String last = lane.replaceFirst(".*/", "");
    return last.equals(lane) || lanesEndingWith(last, lanes).size() > 1
        ? List.of(lane)
        : List.of(lane, last);
  }

  /** Scripts bring the name of their former cluster, and tools then ask for their jobs by it. */
  public static SlurmSyntax ignoringOthers(SlurmSyntax syntax) {
    return syntax
        .ignoring("clusters,cluster,M=", "ALLOT_URL names the pool")
        .reading("SLURM_CLUSTERS=clusters");
  }

  /** The id of another cluster's job may be that of some job here. */
  public static void refuseOthers(SlurmOptions options) {
    options
        .lastOf("clusters")
        .filter(named -> !List.of(NAME, "all").contains(named.value()))
        .ifPresent(
            named -> {
              throw SlurmError.unsupported(
                  named.source() + "=" + named.value(),
                  "ALLOT_URL names the pool, and its cluster is called " + NAME);
            });
  }

  /** As {@code gpu:2}. */
  public static String gres(Map<String, Integer> devices) {
    return devices.entrySet().stream()
        .map(each -> each.getKey() + ":" + each.getValue())
        .collect(joining(","));
  }

  public static boolean isIn(Peers.Peer peer, String partition) {
    return partition.equals(DEFAULT_PARTITION) || peer.labels().contains(partition);
  }

  public static List<String> users(SlurmOptions options, SlurmCaller caller) {
    List<String> named = options.list("user").stream().map(user -> nameOf(user, caller)).toList();
    if (options.has("me") && named.stream().anyMatch(user -> !user.equals(caller.user()))) {
      throw new SlurmError("--me and --user name different users");
    }
    return options.has("me") ? List.of(caller.user()) : named;
  }

  /**
   * Jobs bear only their user's name, so the only number that can stand for one is the caller's.
   */
  private static String nameOf(String user, SlurmCaller caller) {
    if (!user.matches("\\d+") || user.equals(caller.user())) {
      return user;
    }
    if (!user.equals(callersUid())) {
      throw SlurmError.unsupported("another user's number, " + user + ",", "give the user's name");
    }
    return caller.user();
  }

  private static String callersUid() {
    try {
      return Files.getAttribute(CallingProcess.current().proc(), "unix:uid").toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The options by which squeue, sacct and scancel choose jobs. */
  public static Predicate<SlurmJob> jobFilter(SlurmOptions options, SlurmCaller caller) {
    boolean anyAccount = !options.has("account");
    List<String> all = anyAccount ? List.of() : accounts(caller.client());
    List<String> lanes = options.list("account").stream().map(name -> laneOf(name, all)).toList();
    boolean anyone = options.lastOf("me", "user").isEmpty();
    List<String> users = users(options, caller);
    Predicate<String> onNode = HostList.filter(options, "nodelist", caller);
    return options
        .filter("name", SlurmJob::name)
        .and(job -> anyone || (job.isFromSlurm() && users.contains(job.user())))
        .and(options.filter("partition", SlurmJob::partition))
        .and(job -> !options.has("nodelist") || job.hosts().stream().anyMatch(onNode))
        .and(job -> anyAccount || lanes.contains(job.lane()));
  }
}
