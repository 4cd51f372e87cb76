package dev.allot.slurm.report;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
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
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists jobs in any state, for as long as the pool keeps their results. */
public final class Sacct implements SlurmProgram {
  private static final String USUAL = "JobID,JobName,Partition,Account,AllocCPUS,State,ExitCode";
  private static final String BRIEF = "JobID,State,ExitCode";
  private static final String LONG =
      "JobID,JobIDRaw,JobName,Partition,MaxRSS,NTasks,AllocCPUS,Elapsed,State,ExitCode,ReqMem,ReqTRES,AllocTRES";

  /** Tools poll for all their jobs, and each running one takes a call. */
  private static final int MOST_ASKED = 32;

  private final SlurmCaller caller;
  private final AtomicInteger asked = new AtomicInteger();

  public Sacct(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SlurmCluster.ignoringOthers(
            SlurmSyntax.of(
                "",
                """
        account,accounts,A= allocations,X allusers,a array brief,b delimiter= endtime,E= format,fields,o=
        helpformat,e jobs,j= long,l name= nodelist,N= noheader,n parsable,p parsable2,P partition,r=
        starttime,S= state,s= units= user,uid,u=
        """,
                "allclusters,L duplicates,D federation local noconvert use-local-uid whole-hetjob?"))
        .lacking(
            """
            associations,x= batch-script,B completion,c constraints,C= env-vars file,f= flags,F=
            group,gid,g= json ncpus,I= nnodes,i= qos,q= reason,R= timelimit-max,K= timelimit-min,k=
            truncate,T wckeys,W= yaml
            """)
        .reading(
            "SACCT_FORMAT=format/brief/long SLURM_TIME_FORMAT SACCT_FEDERATION SACCT_LOCAL SLURM_BITSTR_LEN");
  }

  @Override
  public int run(SlurmOptions options) {
    if (!options.operands().isEmpty()) {
      throw new SlurmError("Unknown arguments: " + String.join(" ", options.operands()));
    }
    ColumnSet<AccountingLine> known =
        columns(options.value("units").orElse("").toUpperCase(Locale.ROOT));
    if (options.has("helpformat")) {
      known.titles().forEach(caller.out()::println);
      return 0;
    }
    String byDefault = options.has("brief") ? BRIEF : options.has("long") ? LONG : USUAL;
    List<String> titles =
        options.has("format") ? options.list("format") : SlurmOptions.split(byDefault);
    List<ColumnSet.Column<AccountingLine>> columns = known.byTitles(titles);
    var choice = new StepChoice(SlurmJobId.typedIn(options), new SlurmJobs(caller.client()));
    List<SlurmJob> found = SlurmJob.inOrder(find(options, choice));
    List<SlurmJob> jobs = options.has("array") ? found : SlurmJob.foldWaiting(found);
    List<String> ids =
        titles.stream()
            .map(title -> title.toLowerCase(Locale.ROOT).replaceFirst("%.*", ""))
            .filter(title -> title.startsWith("jobid"))
            .distinct()
            .toList();
    boolean withSteps = !options.has("allocations");
    List<AccountingLine> lines =
        (ids.equals(List.of("jobidraw")) ? withArraysOwnLines(jobs, options, choice) : jobs)
            .stream()
                .gather(
                    Gatherers.mapConcurrent(
                        SlurmJobs.CALLS_AT_ONCE,
                        job ->
                            withSteps
                                ? AccountingLine.allOf(job, options.has("jobs") ? read(job) : null)
                                : List.of(new AccountingLine(job, false, null))))
                .flatMap(List::stream)
                .filter(choice::wants)
                .toList();
    SlurmTables.printRuled(columns, lines, options, caller.out());
    return 0;
  }

  /**
   * Slurm gives one element its array's id, by which tools find the array. Here each has an id of
   * its own, so the array gets a line, with no use to count twice, and the state of the whole job.
   */
  private List<SlurmJob> withArraysOwnLines(
      List<SlurmJob> jobs, SlurmOptions options, StepChoice choice) {
    var pool = new SlurmJobs(caller.client());
    Set<SlurmState> states = statesIn(options);
    return jobs.stream()
        .collect(Collectors.groupingBy(SlurmJob::job, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .gather(
            Gatherers.mapConcurrent(
                SlurmJobs.CALLS_AT_ONCE,
                lines -> {
                  SlurmJob last = lines.getLast();
                  boolean lacksIt =
                      choice.wantsAllOf(last.job())
                          && lines.stream().allMatch(line -> line.indexes().size() == 1);
                  Optional<SlurmJob> own =
                      lacksIt ? pool.record(last.job()).map(last::asItsArray) : Optional.empty();
                  return Stream.concat(
                      lines.stream(), own.filter(line -> states.contains(line.state())).stream());
                }))
        .flatMap(lines -> lines)
        .toList();
  }

  private static Set<SlurmState> statesIn(SlurmOptions options) {
    return SlurmState.parse(options.has("state") ? options.list("state") : List.of("all"));
  }

  /** Only its worker knows a running job's steps. */
  private @Nullable Task read(SlurmJob job) {
    boolean asks =
        job.state().isOnAPeer()
            && job.startedAtMs() != null
            && asked.getAndIncrement() < MOST_ASKED;
    return asks ? caller.client().task(job.task()) : null;
  }

  private List<SlurmJob> find(SlurmOptions options, StepChoice choice) {
    Set<SlurmState> states = statesIn(options);
    boolean byId = options.has("jobs");
    boolean anyone = byId || options.has("allusers") || options.has("user");
    long fromMs =
        options
            .value("starttime")
            .map(Sacct::momentMs)
            .orElseGet(() -> byId ? 0 : momentMs("today"));
    long toMs = options.value("endtime").map(Sacct::momentMs).orElse(Long.MAX_VALUE);
    boolean looksBack = options.has("state") && options.has("endtime");
    Predicate<SlurmJob> wanted =
        SlurmCluster.jobFilter(options, caller)
            .and(job -> anyone || job.user().equals(caller.user()))
            .and(
                job ->
                    looksBack
                        ? states.stream().anyMatch(state -> wasIn(job, state, fromMs, toMs))
                        : states.contains(job.state()))
            .and(
                job ->
                    job.submittedAtMs() <= toMs
                        && requireNonNullElse(job.endedAtMs(), fromMs) >= fromMs);
    var pool =
        new SlurmJobs(
            caller.client(), anyone ? SlurmCluster.users(options, caller) : List.of(caller.user()));
    return byId
        ? pool.withIds(choice.jobs()).stream().filter(wanted).toList()
        : pool.inStates(looksBack ? EnumSet.allOf(SlurmState.class) : states, fromMs, wanted);
  }

  /** Whether it was in that state at some time of a period in which it lived. */
  private static boolean wasIn(SlurmJob job, SlurmState state, long fromMs, long toMs) {
    long startedAtMs = requireNonNullElse(job.startedAtMs(), Long.MAX_VALUE);
    return switch (state) {
      case PENDING -> startedAtMs >= fromMs;
      case RUNNING -> startedAtMs <= toMs;
      default -> job.state() == state && requireNonNullElse(job.endedAtMs(), toMs) <= toMs;
    };
  }

  private static long momentMs(String text) {
    return SlurmTimes.momentMs(text, SlurmTimes.now(), false);
  }

  private ColumnSet<AccountingLine> columns(String unit) {
    if (!unit.matches("[KMGT]?")) {
      throw new SlurmError("Invalid unit type '" + unit + "'");
    }
    return new ColumnSet<AccountingLine>()
        .add("JobID", -12, line -> line.job().id() + line.suffix())
        .add("JobIDRaw", -12, line -> line.job().rawId() + line.suffix())
        .add("JobName", 10, AccountingLine::name)
        .add("User", 9, ofJob(SlurmJob::user))
        .add("Account", 10, ofBoth(SlurmJob::lane))
        .add("Partition", 10, ofJob(SlurmJob::partition))
        .add("Cluster", 10, _ -> SlurmCluster.NAME)
        .add("QOS", 10, ofJob(_ -> "normal"))
        .add("State", 10, AccountingLine::state)
        .add("Reason", 22, ofJob(SlurmJob::reason))
        .add("ExitCode", 8, AccountingLine::exitCode)
        .add("DerivedExitCode", 15, ofJob(Sacct::highestOfSteps))
        .add("Submit", 19, ofBoth(job -> SlurmTimes.date(caller, job.submittedAtMs(), "Unknown")))
        .add(
            "Start",
            19,
            line ->
                SlurmTimes.date(
                    caller, line.startedAtMs(), line.job().end() == null ? "Unknown" : "None"))
        .add("End", 19, line -> SlurmTimes.date(caller, line.endedAtMs(), "Unknown"))
        .add("Elapsed", 10, line -> SlurmTimes.full(line.elapsedSeconds()))
        .add("ElapsedRaw", 10, AccountingLine::elapsedSeconds)
        .add(
            "Timelimit",
            10,
            ofJob(job -> job.limitSeconds().map(SlurmTimes::full).orElse("UNLIMITED")))
        .add(
            "TimelimitRaw",
            12,
            ofJob(
                job ->
                    job.limitSeconds().map(limit -> Long.toString(limit / 60)).orElse("UNLIMITED")))
        .add("CPUTime", 10, line -> SlurmTimes.full(line.cpus() * line.elapsedSeconds()))
        .add("CPUTimeRAW", 10, line -> line.cpus() * line.elapsedSeconds())
        .add("TotalCPU", 10, line -> cpuTime(line.cpuMs()))
        .add("AllocCPUS", 10, AccountingLine::cpus)
        .add("NCPUS", 10, AccountingLine::cpus)
        .add("ReqCPUS", 8, AccountingLine::cpus)
        .add("NNodes", 8, ofBoth(SlurmJob::nodes))
        .add("AllocNodes", 10, ofBoth(SlurmJob::nodes))
        .add("ReqNodes", 8, ofBoth(SlurmJob::nodes))
        .add(
            "NTasks",
            8,
            line -> line.step() == null ? (line.isStep() ? "1" : "") : line.step().ranks())
        .add("NodeList", 15, ofBoth(job -> job.host().isEmpty() ? "None assigned" : job.host()))
        .add(
            "ReqMem",
            10,
            ofJob(
                job ->
                    unit.isEmpty() ? job.memory() : size(job.number(SlurmTag.MEMORY_MB, 0), unit)))
        .add("MaxRSS", 10, line -> peakMemory(line, unit.isEmpty() ? "K" : unit))
        .add("ReqTRES", 10, ofJob(SlurmJob::resources))
        .add("AllocTRES", 10, ofBoth(job -> job.startedAtMs() == null ? "" : job.resources()))
        .add("Constraints", 19, ofJob(job -> job.tag(SlurmTag.FEATURES, "")))
        .add("Comment", 14, ofJob(job -> job.tag(SlurmTag.COMMENT, "")))
        .add("WorkDir", 20, ofJob(job -> job.tag(SlurmTag.FOLDER, "")))
        // Slurm too leaves these empty where it does not measure them.
        .add("AveRSS", 10, _ -> "")
        .add("AveCPU", 10, _ -> "")
        .add("UserCPU", 10, _ -> "")
        .add("SystemCPU", 10, _ -> "")
        .add("MaxVMSize", 10, _ -> "")
        .add("AveVMSize", 10, _ -> "")
        .add("MaxDiskRead", 12, _ -> "")
        .add("MaxDiskWrite", 12, _ -> "");
  }

  private static Function<AccountingLine, Object> ofBoth(Function<SlurmJob, Object> value) {
    return line -> value.apply(line.job());
  }

  private static Function<AccountingLine, Object> ofJob(Function<SlurmJob, Object> value) {
    return line -> line.isStep() ? "" : value.apply(line.job());
  }

  private static String highestOfSteps(SlurmJob job) {
    return job.end() == null
        ? "0:0"
        : job.end().steps().stream()
                .mapToInt(step -> requireNonNullElse(step.exitCode(), 0))
                .max()
                .orElse(0)
            + ":0";
  }

  static String cpuTime(long ms) {
    String full = SlurmTimes.full(ms / 1000);
    return ms == 0 || ms >= 3_600_000 ? full : "%s.%03d".formatted(full.substring(3), ms % 1000);
  }

  /** Steps share the job's memory, so each shows the job's peak. */
  private static String peakMemory(AccountingLine line, String unit) {
    SlurmJob.End end = line.job().end();
    return line.isStep() && end != null ? size(end.peakMemoryMb(), unit) : "";
  }

  static String size(long mb, String unit) {
    double amount = Math.scalb((double) mb, 10 * (1 - "KMGT".indexOf(unit)));
    return String.format(
        Locale.ROOT, amount == Math.rint(amount) ? "%.0f%s" : "%.2f%s", amount, unit);
  }
}
