package dev.allot.slurm.control;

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
import dev.allot.slurm.common.SlurmTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Shows and changes jobs. */
public final class Scontrol implements SlurmProgram {
  private static final Pattern CHANGE =
      Pattern.compile(
          "(?i)(Nice(?==[+-]?\\d{1,9}$)|ArrayTaskThrottle(?==\\d{1,9}$)|TimeLimit[+-]?)=(.+)");
  private static final String WHAT_CHANGES =
      "only a job's Nice=N, TimeLimit=TIME and ArrayTaskThrottle=N can be changed";

  private final SlurmCaller caller;

  public Scontrol(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SlurmSyntax.of(
            "show job|node|partition|hostnames|config [NAME] | hold|release|requeue JOB... | update JobId=JOB Nice=N|TimeLimit=T|ArrayTaskThrottle=N... | ping",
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
    } else if (options.has("clusters")) {
      caller.say("scontrol: warning: --clusters is ignored: ALLOT_URL names the pool");
    }
    switch (verb.toLowerCase(Locale.ROOT)) {
      case "show" -> new ScontrolShow(caller, options.has("oneliner")).show(words);
      case "hold", "uhold" -> idsIn(words).forEach(id -> hold(id, true));
      case "release" -> idsIn(words).forEach(id -> hold(id, false));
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
    Map<String, String> changes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    List<String> jobs = new ArrayList<>();
    for (String word : words) {
      Matcher change = CHANGE.matcher(word);
      if (change.matches()) {
        String sign = change.group(1).replaceFirst("\\w+", "");
        // TimeLimit=-1 lifts the limit, and TimeLimit-=1 takes a minute off.
        boolean lifts = word.equalsIgnoreCase("TimeLimit=-1");
        changes.put(
            change.group(1).replaceFirst("[+-]$", ""),
            lifts ? "UNLIMITED" : sign + change.group(2));
      } else if (word.matches("(?is)(?!job(id)?=)\\w+[+-]?=.*")) {
        throw SlurmError.unsupported("update " + word, WHAT_CHANGES);
      } else {
        jobs.add(word);
      }
    }
    if (changes.isEmpty()) {
      throw SlurmError.unsupported("update", WHAT_CHANGES);
    }
    String nice = changes.get("Nice");
    String time = changes.get("TimeLimit");
    String throttle = changes.get("ArrayTaskThrottle");
    for (SlurmJobId id : idsIn(jobs)) {
      Job job = unfinished(id);
      var _ =
          caller
              .client()
              .changeJob(
                  new JobChange(
                      job.lane(),
                      job.job(),
                      null,
                      nice == null ? null : Integer.valueOf(-Integer.parseInt(nice)),
                      time == null ? null : Long.valueOf(limitMs(id, time)),
                      throttle == null ? null : Integer.valueOf(throttle)));
    }
  }

  /** With a sign, it is added to the job's present limit. */
  private long limitMs(SlurmJobId id, String text) {
    if (!text.matches("[+-].+")) {
      return 60_000 * SlurmTimes.limitMinutes(text);
    }
    long moreMs =
        (text.startsWith("-") ? -60_000 : 60_000) * SlurmTimes.limitMinutes(text.substring(1));
    return new SlurmJobs(caller.client())
        .withIds(List.of(id)).stream()
            .filter(job -> !job.state().hasEnded())
            .findFirst()
            .flatMap(SlurmJob::limitSeconds)
            .map(seconds -> 1000 * seconds + moreMs)
            .filter(ms -> ms > 0)
            .orElseThrow(
                () ->
                    new SlurmError(
                        "Job " + id + " has no time limit that could change by " + text));
  }

  private void hold(SlurmJobId id, boolean held) {
    Job job = unfinished(id);
    var _ = caller.client().changeJob(new JobChange(job.lane(), job.job(), held, null));
  }

  private Job unfinished(SlurmJobId id) {
    if (!id.indexes().isEmpty()) {
      throw SlurmError.unsupported("Changing " + id, "name the whole array");
    }
    Job job = new SlurmJobs(caller.client()).record(id.job()).orElseThrow(() -> invalid(id));
    if (job.unfinished() == 0) {
      throw new SlurmError("Job has already finished for job " + id);
    }
    return job;
  }

  private void requeue(SlurmJobId id) {
    List<SlurmJob> jobs = new SlurmJobs(caller.client()).withIds(List.of(id));
    if (jobs.isEmpty()) {
      throw invalid(id);
    }
    jobs.stream()
        .filter(job -> job.state().isOnAPeer())
        .forEach(job -> caller.client().requeue(job.task()));
    List<SlurmJob> ended = jobs.stream().filter(job -> job.state().hasEnded()).toList();
    if (!ended.isEmpty()) {
      String which = ended.size() == jobs.size() ? id.toString() : ended.getFirst().id();
      throw new SlurmError(
          "Job has already finished for job %s; `allot job rerun %s` runs it again under a new id"
              .formatted(which, jobs.getFirst().poolName()));
    }
  }

  private static SlurmError invalid(SlurmJobId id) {
    return new SlurmError("Invalid job id specified for job " + id);
  }
}
