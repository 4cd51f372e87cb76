package dev.allot.slurm.report;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Task;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmJobs;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmState;
import dev.allot.slurm.common.SlurmSyntax;
import dev.allot.slurm.common.SlurmTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** Shows what running jobs use. A job is metered as a whole, so each line has the job's figures. */
public final class Sstat implements SlurmProgram {
  private static final String USUAL = "JobID,MaxRSS,AveRSS,AveCPU,NTasks,MaxRSSNode";

  private final SlurmCaller caller;

  private record Row(AccountingLine line, Task task) {}

  public Sstat(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SlurmSyntax.of(
            "[JOB[.STEP]...]",
            "allsteps,a format,fields,o= helpformat,e jobs,j= noheader,n parsable,p parsable2,P",
            "noconvert")
        .lacking("pidformat,i");
  }

  @Override
  public int run(SlurmOptions options) {
    ColumnSet<Row> known = columns();
    if (options.has("helpformat")) {
      known.titles().forEach(caller.out()::println);
      return 0;
    }
    List<ColumnSet.Column<Row>> columns =
        known.byTitles(options.has("format") ? options.list("format") : SlurmOptions.split(USUAL));
    List<String> typed = new ArrayList<>(SlurmJobId.typedIn(options));
    options.operands().forEach(list -> typed.addAll(SlurmOptions.split(list)));
    if (typed.isEmpty()) {
      throw new SlurmError("You didn't give me any jobs to stat.");
    }
    var pool = new SlurmJobs(caller.client());
    var choice = new StepChoice(typed, pool);
    List<Row> rows =
        SlurmJob.inOrder(pool.withIds(choice.jobs())).stream()
            .filter(job -> job.state().isOnAPeer())
            .gather(Gatherers.mapConcurrent(SlurmJobs.CALLS_AT_ONCE, this::rowsOf))
            .flatMap(List::stream)
            .filter(
                row -> choice.namesAStep() ? choice.wants(row.line()) : row.line().step() == null)
            .toList();
    if (rows.isEmpty()) {
      throw new SlurmError("no steps running for job " + String.join(",", typed));
    }
    SlurmTables.printRuled(columns, rows, options, caller.out());
    return 0;
  }

  private List<Row> rowsOf(SlurmJob job) {
    Task task = caller.client().task(job.task());
    if (task.cpuMs() == null && task.state() == Task.State.RUNNING) {
      throw new SlurmError("the peer of job " + job.id() + " has given no figures; try again");
    }
    return AccountingLine.allOf(job, task).stream()
        .filter(line -> task.cpuMs() != null && line.isStep())
        .filter(line -> line.step() == null || line.state() == SlurmState.RUNNING)
        .map(line -> new Row(line, task))
        .toList();
  }

  private static ColumnSet<Row> columns() {
    var columns =
        new ColumnSet<Row>()
            .add("JobID", -12, row -> row.line().job().id() + row.line().suffix())
            .add("MaxRSS", 10, row -> Sacct.size(requireNonNull(row.task().peakMemoryMb()), "K"))
            .add("AveRSS", 10, row -> Sacct.size(requireNonNull(row.task().memoryMb()), "K"))
            .add("MaxRSSNode", 10, row -> row.line().job().firstHost())
            .add("MaxRSSTask", 10, _ -> 0)
            .add("Nodelist", 20, row -> row.line().job().host())
            .add("NTasks", 8, _ -> 1);
    for (String title : List.of("AveCPU", "MinCPU")) {
      columns.add(title, 10, row -> SlurmTimes.full(requireNonNull(row.task().cpuMs()) / 1000));
    }
    // Slurm too leaves these empty where it does not measure them.
    for (String unmeasured : List.of("VMSize", "Pages", "DiskRead", "DiskWrite")) {
      columns.add("Max" + unmeasured, 12, _ -> "").add("Ave" + unmeasured, 12, _ -> "");
    }
    return columns;
  }
}
