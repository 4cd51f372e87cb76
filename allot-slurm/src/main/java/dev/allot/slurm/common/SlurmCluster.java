package dev.allot.slurm.common;

import static java.util.stream.Collectors.joining;

import dev.allot.api.Lanes;
import dev.allot.api.Peers;
import dev.allot.api.TaskSignal;
import dev.allot.client.AllotClient;
import java.util.List;
import java.util.Map;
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
    return leaves("", client.lanes().lanes()).sorted().toList();
  }

  private static Stream<String> leaves(String prefix, Map<String, Lanes.Node> nodes) {
    return nodes.entrySet().stream()
        .flatMap(
            node ->
                node.getValue().isLeaf()
                    ? Stream.of(prefix + node.getKey())
                    : leaves(prefix + node.getKey() + "/", node.getValue().children()));
  }

  /** Slurm's accounts have no paths, so the last part of one will do. */
  public static boolean names(String account, String lane) {
    return lane.equals(account) || lane.endsWith("/" + account);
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
    return options.has("me") ? List.of(caller.user()) : options.list("user");
  }

  /** The options by which squeue, sacct and scancel choose jobs. */
  public static Predicate<SlurmJob> jobFilter(SlurmOptions options, SlurmCaller caller) {
    List<String> accounts = options.list("account");
    boolean anyAccount = !options.has("account");
    boolean anyone = options.lastOf("me", "user").isEmpty();
    List<String> users = users(options, caller);
    return options
        .filter("name", SlurmJob::name)
        .and(job -> anyone || (job.isFromSlurm() && users.contains(job.user())))
        .and(options.filter("partition", SlurmJob::partition))
        .and(HostList.filter(options, "nodelist", SlurmJob::host))
        .and(
            job -> anyAccount || accounts.stream().anyMatch(account -> names(account, job.lane())));
  }
}
