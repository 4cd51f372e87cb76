package dev.allot.slurm.submit;

import dev.allot.api.TaskRequest;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmJobs;
import dev.allot.slurm.common.SlurmOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads {@code --dependency}. */
final class DependencyOption {
  private final boolean array;
  private final Map<String, List<String>> jobsByKind = new HashMap<>();
  private @Nullable Long element;

  /** {@code namesakes} gives the jobs that {@code singleton} waits for by their ids. */
  DependencyOption(String text, boolean array, Supplier<List<Long>> namesakes, SlurmJobs pool) {
    this.array = array;
    if (text.contains("?")) {
      throw SlurmError.unsupported("--dependency with '?'", "a job waits for all that it names");
    }
    String kind = "afterany";
    for (String entry : SlurmOptions.split(text)) {
      if (entry.equals("singleton")) {
        namesakes.get().forEach(job -> add("afterany", new SlurmJobId(job, Set.of())));
        continue;
      }
      if (entry.startsWith("after:")) {
        throw SlurmError.unsupported(
            "--dependency=after", "a job can wait only for another's end, as with afterany");
      }
      if (!entry.matches("(after(ok|any|notok|corr):)?\\d[\\d_:]*(?<!:)")) {
        throw SlurmSubmission.failed("Job dependency problem: cannot read '" + entry + "'");
      }
      for (String word : entry.split(":", -1)) {
        if (word.startsWith("after")) {
          kind = word;
        } else {
          SlurmJobId id = pool.resolveOne(SlurmJobId.parse(word));
          add(kind.equals("aftercorr") && pool.isPlain(id.job()) ? "afterok" : kind, id);
        }
      }
    }
  }

  private void add(String kind, SlurmJobId id) {
    boolean ofElement = !id.indexes().isEmpty();
    if (ofElement && (array || !kind.equals("afterok"))) {
      throw SlurmError.unsupported(
          "--dependency=" + kind + ":" + id,
          "only a plain job can wait for one element, with afterok");
    }
    if (ofElement) {
      element = id.indexes().iterator().next();
    }
    jobsByKind
        .computeIfAbsent(ofElement ? "aftercorr" : kind, _ -> new ArrayList<>())
        .add("id:" + id.job());
  }

  void applyTo(TaskRequest.Builder task) {
    List<String> byElement = jobsByKind.getOrDefault("aftercorr", List.of());
    if (byElement.size() > 1) {
      throw SlurmError.unsupported("--dependency on several elements", "name one, or whole jobs");
    }
    task.after(jobsByKind.get("afterok"))
        .afterAny(jobsByKind.get("afterany"))
        .afterFailure(jobsByKind.get("afternotok"))
        .afterEach(byElement.isEmpty() ? null : byElement.getFirst())
        .position(element);
  }
}
