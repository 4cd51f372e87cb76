package dev.allot.slurm.report;

import static java.util.Objects.requireNonNullElse;

import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmJobs;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmState;
import dev.allot.slurm.common.SlurmSyntax;
import dev.allot.slurm.common.SlurmTag;
import dev.allot.slurm.common.SlurmTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Lists the jobs that wait or run. */
public final class Squeue implements SlurmProgram {
  private static final String USUAL = "%.18i %.9P %.8j %.8u %.2t %.10M %.6D %R";
  private static final String LONG = "%.18i %.9P %.8j %.8u %.8T %.10M %.9l %.6D %R";
  private static final String STARTS = "%.18i %.9P %.8j %.8u %.2t %.19S %.6D %20Y %R";
  private static final String NULL = "(null)";

  private final SlurmCaller caller;

  public Squeue(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SlurmCluster.ignoringOthers(
            SlurmSyntax.of(
                "",
                """
        account,A= array,r format,o= Format,O= jobs,j? long,l me name,n= nodelist,w= noheader,h
        partition,p= sort,S= start states,t= user,users,u=
        """,
                "all,a array-unique federation hide local noconvert priority,P sibling"))
        .refusing("iterate,i=", "use watch")
        .lacking("licenses,L= qos,q= reservation,R= steps,s?")
        .reading(
            """
            SQUEUE_ACCOUNT=account SQUEUE_ARRAY=array SQUEUE_FORMAT2=Format/format/long/start
            SQUEUE_FORMAT=format/Format/long/start SQUEUE_LICENSES=licenses SQUEUE_NAMES=name
            SQUEUE_PARTITION=partition SQUEUE_QOS=qos SQUEUE_SORT=sort SQUEUE_STATES=states/start
            SQUEUE_USERS=user/me SLURM_TIME_FORMAT SLURM_BITSTR_LEN SQUEUE_ALL SQUEUE_FEDERATION
            SQUEUE_LOCAL SQUEUE_PRIORITY SQUEUE_SIBLING
            """);
  }

  @Override
  public int run(SlurmOptions options) {
    String format = options.has("long") ? LONG : options.has("start") ? STARTS : USUAL;
    List<ColumnSet.Column<SlurmJob>> columns = columns().chosen(options, format);
    Comparator<SlurmJob> order = order(options.value("sort").orElse("P,t"));
    List<SlurmJob> jobs = SlurmJob.inOrder(find(options));
    List<SlurmJob> lines = options.has("array") ? jobs : SlurmJob.foldWaiting(jobs);
    SlurmTables.printPlain(columns, lines.stream().sorted(order).toList(), options, caller.out());
    return 0;
  }

  private List<SlurmJob> find(SlurmOptions options) {
    Set<SlurmState> states =
        options.has("states")
            ? SlurmState.parse(options.list("states"))
            : options.has("start") ? Set.of(SlurmState.PENDING) : SlurmState.unfinished();
    List<SlurmJobId> ids = new ArrayList<>(SlurmJobId.in(options));
    ids.addAll(SlurmJobId.parseAll(options.operands()));
    Predicate<SlurmJob> wanted = SlurmCluster.jobFilter(options, caller);
    var pool =
        new SlurmJobs(caller.client(), SlurmCluster.users(options, caller))
            .folding(!options.has("array"));
    if (ids.isEmpty()) {
      return pool.inStates(states, SlurmJobs.latelyMs(), wanted);
    }
    List<SlurmJob> found = pool.withIds(pool.resolve(ids));
    if (found.isEmpty() && ids.size() == 1) {
      throw SlurmError.noSuchJob();
    }
    return found.stream().filter(wanted.and(job -> states.contains(job.state()))).toList();
  }

  private static Comparator<SlurmJob> order(String keys) {
    Comparator<SlurmJob> order = (_, _) -> 0;
    for (String key : SlurmOptions.split(keys)) {
      Comparator<SlurmJob> next =
          switch (key.replaceFirst("^[+-]", "")) {
            case "i", "A" -> Comparator.comparingLong(SlurmJob::job);
            case "a" -> Comparator.comparing(SlurmJob::lane);
            case "C" -> Comparator.comparingLong(SlurmJob::cpus);
            case "e" ->
                Comparator.comparingLong(job -> requireNonNullElse(job.endsAtMs(), Long.MAX_VALUE));
            case "j" -> Comparator.comparing(SlurmJob::name);
            case "l" -> Comparator.comparingLong(job -> job.limitSeconds().orElse(Long.MAX_VALUE));
            case "M" ->
                Comparator.comparingLong(
                    job -> -requireNonNullElse(job.startedAtMs(), Long.MAX_VALUE));
            case "N" -> Comparator.comparing(SlurmJob::host);
            case "P" -> Comparator.comparing(SlurmJob::partition);
            case "p", "Q" -> SlurmJob.BY_SUBMISSION.reversed();
            case "S" ->
                Comparator.comparingLong(
                    job -> requireNonNullElse(job.startedAtMs(), Long.MAX_VALUE));
            case "t", "T" -> Comparator.comparing(job -> job.state().code());
            case "u" -> Comparator.comparing(SlurmJob::user);
            case "V" -> SlurmJob.BY_SUBMISSION;
            default -> throw new SlurmError("Invalid sort specification: " + key);
          };
      order = order.thenComparing(key.startsWith("-") ? next.reversed() : next);
    }
    return order;
  }

  private ColumnSet<SlurmJob> columns() {
    return new ColumnSet<SlurmJob>()
        .add("i jobarrayid", "JOBID", SlurmJob::id)
        .add("A jobid", "JOBID", SlurmJob::rawId)
        .add("F arrayjobid", "ARRAY_JOB_ID", SlurmJob::job)
        .add("K arraytaskid", "ARRAY_TASK_ID", job -> job.inArray() ? job.indexText() : "N/A")
        .add("j name", "NAME", SlurmJob::name)
        .add("u username", "USER", SlurmJob::user)
        .add("a account", "ACCOUNT", SlurmJob::lane)
        .add("P partition", "PARTITION", SlurmJob::partition)
        .add("q qos", "QOS", _ -> "normal")
        .add("Q p priority prioritylong", "PRIORITY", _ -> 0)
        .add("v reservation", "RESERVATION", _ -> NULL)
        .add("cluster", "CLUSTER", _ -> SlurmCluster.NAME)
        .add("t statecompact", "ST", job -> job.state().code())
        .add("T state", "STATE", SlurmJob::state)
        .add("r reason", "REASON", SlurmJob::reason)
        .add(
            "R reasonlist",
            "NODELIST(REASON)",
            job ->
                job.host().isEmpty() || job.awaitsItsNode() ? "(" + job.reason() + ")" : job.host())
        .add("N nodelist", "NODELIST", SlurmJob::host)
        .add("B batchhost", "EXEC_HOST", job -> job.host().isEmpty() ? "n/a" : job.firstHost())
        .add("Y schednodes", "SCHEDNODES", _ -> NULL)
        .add("D numnodes", "NODES", SlurmJob::nodes)
        .add("C numcpus", "CPUS", SlurmJob::cpus)
        .add("c mincpus", "MIN_CPUS", SlurmJob::cpus)
        .add("numtasks", "TASKS", job -> job.number(SlurmTag.TASKS, 1))
        .add("m minmemory", "MIN_MEMORY", SlurmJob::memory)
        .add(
            "b gres tres-per-node",
            "TRES_PER_NODE",
            job -> job.tag(SlurmTag.GRES, "N/A").replaceAll("\\w+:", "gres:$0"))
        .add("tres tres-alloc", "TRES_ALLOC", SlurmJob::resources)
        .add("f feature", "FEATURES", job -> job.tag(SlurmTag.FEATURES, NULL))
        .add("E dependency", "DEPENDENCY", job -> job.tag(SlurmTag.DEPENDENCY, NULL))
        .add("k comment", "COMMENT", job -> job.tag(SlurmTag.COMMENT, NULL))
        .add("o command", "COMMAND", job -> job.tag(SlurmTag.COMMAND, NULL))
        .add("Z workdir", "WORK_DIR", job -> job.tag(SlurmTag.FOLDER, NULL))
        .add("stdout", "STDOUT", job -> job.file(SlurmTag.STDOUT))
        .add("stderr", "STDERR", job -> job.file(SlurmTag.STDERR))
        .add("restartcnt", "RESTART_COUNT", SlurmJob::restarts)
        .add("exit_code", "EXIT_CODE", SlurmJob::exitCode)
        .add("M timeused", "TIME", job -> SlurmTimes.brief(job.elapsedSeconds()))
        .add(
            "l timelimit",
            "TIME_LIMIT",
            job -> job.limitSeconds().map(SlurmTimes::brief).orElse("UNLIMITED"))
        .add("L timeleft", "TIME_LEFT", Squeue::timeLeft)
        .add(
            "V submittime",
            "SUBMIT_TIME",
            job -> SlurmTimes.date(caller, job.submittedAtMs(), "N/A"))
        .add("S starttime", "START_TIME", job -> SlurmTimes.date(caller, job.startedAtMs(), "N/A"))
        .add("e endtime", "END_TIME", job -> SlurmTimes.date(caller, job.endsAtMs(), "N/A"));
  }

  private static String timeLeft(SlurmJob job) {
    return job.limitSeconds()
        .map(limit -> SlurmTimes.brief(Math.max(0, limit - job.elapsedSeconds())))
        .orElse("UNLIMITED");
  }
}
