package dev.allot.slurm.control;

import static java.util.stream.Collectors.joining;

import dev.allot.api.TaskRequest;
import dev.allot.slurm.common.HostList;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmJobs;
import dev.allot.slurm.common.SlurmState;
import dev.allot.slurm.common.SlurmTag;
import dev.allot.slurm.common.SlurmTimes;
import dev.allot.slurm.report.SlurmNode;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code scontrol show}. It leaves out the fields that have no meaning in a pool. */
final class ScontrolShow {
  private final SlurmCaller caller;
  private final boolean oneLine;

  ScontrolShow(SlurmCaller caller, boolean oneLine) {
    this.caller = caller;
    this.oneLine = oneLine;
  }

  void show(List<String> words) {
    String[] parts = String.join(" ", words).split("[ =]", 2);
    String name = parts.length == 2 ? parts[1] : "";
    switch (parts[0].toLowerCase(Locale.ROOT).replaceFirst("s$", "")) {
      case "job", "jobid" ->
          jobs(new SlurmJobs(caller.client()).resolve(SlurmJobId.parseAll(List.of(name))));
      case "hostname" ->
          HostList.expand(name.isEmpty() ? ownNodes() : name).forEach(caller.out()::println);
      case "hostlist" -> caller.out().println(String.join(",", HostList.expand(name)));
      case "node" -> nodes(name);
      case "part", "partition" -> partitions(name);
      case "config" ->
          Stream.of(
                  "ClusterName             = " + SlurmCluster.NAME,
                  "MaxArraySize            = 1000000")
              .forEach(caller.out()::println);
      default -> throw SlurmError.unsupported("'show " + parts[0] + "'", "see scontrol --help");
    }
  }

  private String ownNodes() {
    return caller
        .variable("SLURM_JOB_NODELIST")
        .orElseThrow(() -> new SlurmError("host list is empty"));
  }

  private void jobs(List<SlurmJobId> ids) {
    var pool = new SlurmJobs(caller.client());
    List<SlurmJob> jobs =
        ids.isEmpty()
            ? pool.inStates(EnumSet.allOf(SlurmState.class), SlurmJobs.latelyMs(), _ -> true)
            : pool.withIds(ids);
    if (jobs.isEmpty() && !ids.isEmpty()) {
      throw SlurmError.noSuchJob();
    } else if (jobs.isEmpty()) {
      caller.out().println("No jobs in the system");
    }
    SlurmJob.foldWaiting(SlurmJob.inOrder(jobs)).forEach(this::job);
  }

  private void job(SlurmJob job) {
    String array =
        job.inArray() ? " ArrayJobId=" + job.job() + " ArrayTaskId=" + job.indexText() : "";
    long tasks = Math.max(1, job.number(SlurmTag.TASKS, 1));
    print(
        "JobId=" + job.rawId() + array + " JobName=" + job.name(),
        "UserId=" + job.user(),
        "Account=" + job.lane() + " QOS=normal",
        "JobState=%s Reason=%s Dependency=%s"
            .formatted(job.state(), job.reason(), job.tag(SlurmTag.DEPENDENCY, "(null)")),
        "Restarts=" + job.restarts() + " ExitCode=" + job.exitCode(),
        "RunTime=%s TimeLimit=%s TimeMin=N/A"
            .formatted(
                SlurmTimes.full(job.elapsedSeconds()),
                job.limitSeconds().map(SlurmTimes::full).orElse("UNLIMITED")),
        "SubmitTime=" + date(job.submittedAtMs()),
        "StartTime=%s EndTime=%s Deadline=N/A"
            .formatted(date(job.startedAtMs()), date(job.endsAtMs())),
        "Partition=" + job.partition(),
        "NodeList=" + job.host(),
        "BatchHost=" + job.firstHost(),
        "NumNodes=%d NumCPUs=%d NumTasks=%d CPUs/Task=%d"
            .formatted(job.nodes(), job.cpus(), tasks, Math.max(1, job.cpus() / tasks)),
        "TRES=" + job.resources(),
        "Features=" + job.tag(SlurmTag.FEATURES, "(null)"),
        "Command=" + job.tag(SlurmTag.COMMAND, "(null)"),
        "WorkDir=" + job.tag(SlurmTag.FOLDER, "(null)"),
        "Comment=" + job.tag(SlurmTag.COMMENT, "(null)"),
        "StdErr=" + job.file(SlurmTag.STDERR),
        "StdOut=" + job.file(SlurmTag.STDOUT),
        "AllotJob=" + job.poolName() + " AllotTask=" + job.task());
  }

  private String date(@Nullable Long atMs) {
    return SlurmTimes.date(caller, atMs, "Unknown");
  }

  private void nodes(String list) {
    Set<String> hosts = HostList.resolve(list, caller.client().peers().withGone());
    List<SlurmNode> nodes =
        SlurmNode.all(caller.client()).stream()
            .filter(
                node ->
                    node.inDefaultPartition() && (hosts.isEmpty() || hosts.contains(node.host())))
            .toList();
    if (nodes.isEmpty()) {
      throw new SlurmError("Node " + list + " not found");
    }
    for (SlurmNode node : nodes) {
      print(
          "NodeName=" + node.host(),
          "CPUTot=" + node.peer().slots(),
          "AvailableFeatures=" + node.features(),
          "Gres=" + node.gres(),
          "State=" + node.state().toUpperCase(Locale.ROOT));
    }
  }

  private void partitions(String name) {
    Map<String, List<SlurmNode>> partitions =
        SlurmNode.all(caller.client()).stream()
            .filter(node -> name.isEmpty() || node.partition().equals(name))
            .collect(
                Collectors.groupingBy(
                    SlurmNode::partition, LinkedHashMap::new, Collectors.toList()));
    if (partitions.isEmpty()) {
      throw new SlurmError("Partition " + name + " not found");
    }
    partitions.forEach(
        (partition, nodes) ->
            print(
                "PartitionName=" + partition,
                "Default=" + (nodes.getFirst().inDefaultPartition() ? "YES" : "NO"),
                "MaxNodes=" + TaskRequest.MOST_MACHINES + " MaxTime=UNLIMITED",
                "Nodes=" + nodes.stream().map(SlurmNode::host).distinct().collect(joining(",")),
                "State=UP TotalCPUs=%d TotalNodes=%d"
                    .formatted(
                        nodes.stream().mapToInt(node -> node.peer().slots()).sum(), nodes.size())));
  }

  private void print(String... lines) {
    caller
        .out()
        .println(
            Stream.of(lines)
                .map(SlurmCaller::printable)
                .collect(joining(oneLine ? " " : "\n   ", "", oneLine ? "" : "\n")));
  }
}
