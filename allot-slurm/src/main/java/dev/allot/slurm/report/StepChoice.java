package dev.allot.slurm.report;

import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmJobs;
import java.util.List;
import java.util.stream.IntStream;

/** Ids that may name a step, as {@code 21.0} and {@code 21.batch} do. */
final class StepChoice {
  private static final String STEP = "\\.(\\d{1,9}|batch|extern)$";

  private final List<SlurmJobId> jobs;
  private final List<String> suffixes;
  private final boolean namesAStep;

  StepChoice(List<String> typed, SlurmJobs pool) {
    List<String> bare = typed.stream().map(text -> text.replaceFirst(STEP, "")).toList();
    jobs = pool.resolve(bare.stream().map(SlurmJobId::parse).toList());
    suffixes =
        IntStream.range(0, typed.size())
            .mapToObj(at -> typed.get(at).substring(bare.get(at).length()))
            .toList();
    namesAStep = suffixes.stream().anyMatch(suffix -> !suffix.isEmpty());
  }

  List<SlurmJobId> jobs() {
    return jobs;
  }

  boolean wantsAllOf(long job) {
    return jobs.isEmpty()
        || jobs.stream().anyMatch(id -> id.job() == job && id.indexes().isEmpty());
  }

  boolean namesAStep() {
    return namesAStep;
  }

  /** As in Slurm, an id of a step leaves out the job's other lines. */
  boolean wants(AccountingLine line) {
    return !namesAStep
        || IntStream.range(0, jobs.size())
            .filter(at -> suffixes.get(at).isEmpty() || suffixes.get(at).equals(line.suffix()))
            .mapToObj(jobs::get)
            .anyMatch(
                id ->
                    id.job() == line.job().job()
                        && (id.indexes().isEmpty()
                            || id.indexes().containsAll(line.job().indexes())));
  }
}
