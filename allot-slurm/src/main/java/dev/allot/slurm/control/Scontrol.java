package dev.allot.slurm.control;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmJobs;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Shows and changes jobs. */
public final class Scontrol implements SlurmProgram {
  private final SlurmCaller caller;

  public Scontrol(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SlurmSyntax.of(
            "show job|node|partition|hostnames|config [NAME] | hold|release|requeue JOB... | update JobId=JOB Nice=N | ping",
            "clusters,M= oneliner,o",
            "all,a details,d federation future,F hide local quiet,Q sibling")
        .refusing("uid,u=", "the token decides who you are")
        .reading(
            """
            SLURM_CLUSTERS=clusters SLURM_TIME_FORMAT SCONTROL_ALL SCONTROL_FEDERATION SCONTROL_FUTURE
            SCONTROL_LOCAL SCONTROL_SIBLING SLURM_BITSTR_LEN SLURM_CONF_OUT SLURM_TOPO_LEN
            """);
  }

  @Override
  public int run(SlurmOptions options) {
    if (options.operands().isEmpty()) {
      throw new SlurmError("no command was given; see scontrol --help");
    }
    String verb = options.operands().getFirst();
    List<String> words = options.operands().subList(1, options.operands().size());
    if (!verb.matches("(?i)show|ping")) {
      SlurmCluster.refuseOthers(options);
    }
    switch (verb.toLowerCase(Locale.ROOT)) {
      case "show" -> new ScontrolShow(caller, options.has("oneliner")).show(words);
      case "hold", "uhold" -> idsIn(words).forEach(id -> change(id, true, null));
      case "release" -> idsIn(words).forEach(id -> change(id, false, null));
      case "requeue" -> idsIn(words).forEach(this::requeue);
      case "update" -> update(words);
      case "ping" -> {
        var _ = caller.client().lanes();
        caller.out().println("Slurmctld(primary) at " + SlurmCluster.NAME + " is UP");
      }
      default -> throw SlurmError.unsupported("'" + verb + "'", "see scontrol --help");
    }
    return 0;
  }

  private List<SlurmJobId> idsIn(List<String> words) {
    List<SlurmJobId> ids =
        SlurmJobId.parseAll(
            words.stream().map(word -> word.replaceFirst("(?i)^job(id)?(=|$)", "")).toList());
    if (ids.isEmpty()) {
      throw new SlurmError("No job identification provided");
    }
    return new SlurmJobs(caller.client()).resolve(ids);
  }

  private void update(List<String> words) {
    Map<Boolean, List<String>> parted =
        words.stream()
            .collect(Collectors.partitioningBy(word -> word.matches("(?is)(?!job(id)?=)\\w+=.*")));
    List<String> changes = requireNonNull(parted.get(true));
    if (changes.size() != 1 || !changes.getFirst().matches("(?i)nice=[+-]?\\d{1,9}")) {
      throw SlurmError.unsupported(
          ("update " + String.join(" ", changes)).strip(), "only a job's Nice=N can be changed");
    }
    int priority = -Integer.parseInt(changes.getFirst().substring("nice=".length()));
    idsIn(requireNonNull(parted.get(false))).forEach(id -> change(id, null, priority));
  }

  private void change(SlurmJobId id, @Nullable Boolean held, @Nullable Integer priority) {
    if (!id.indexes().isEmpty()) {
      throw SlurmError.unsupported("Changing " + id, "name the whole array");
    }
    Job job = new SlurmJobs(caller.client()).record(id.job()).orElseThrow(() -> invalid(id));
    if (job.unfinished() == 0) {
      throw new SlurmError("Job has already finished for job " + id);
    }
    var _ = caller.client().changeJob(new JobChange(job.lane(), job.job(), held, priority));
  }

  private void requeue(SlurmJobId id) {
    List<SlurmJob> jobs = new SlurmJobs(caller.client()).withIds(List.of(id));
    if (jobs.isEmpty()) {
      throw invalid(id);
    }
    if (jobs.stream().allMatch(job -> job.state().hasEnded())) {
      throw new SlurmError(
          "Job has already finished for job %s; `allot job rerun %s` runs it again under a new id"
              .formatted(id, jobs.getFirst().poolName()));
    }
    jobs.stream()
        .filter(job -> job.state().isOnAPeer())
        .forEach(job -> caller.client().requeue(job.task()));
  }

  private static SlurmError invalid(SlurmJobId id) {
    return new SlurmError("Invalid job id specified for job " + id);
  }
}
