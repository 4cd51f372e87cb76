package dev.allot.shard.state;

import dev.allot.shard.model.JobRef;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ids of jobs from before data format 5 that are sent new tasks at level 5. No task or row has
 * a place for them then, so the owner asks their homes, and keeps them in memory.
 */
public final class ImportedIds {
  private static final int MOST_KEPT = 20_000;

  private final SequencedMap<JobRef, Long> ids = new LinkedHashMap<>();
  private final Set<JobRef> asked = new HashSet<>();
  private BiConsumer<JobRef, Consumer<@Nullable Long>> home = (_, reply) -> reply.accept(null);

  /** The home's answer is 0 if the job has no record, and null if there is no answer. */
  public void askBy(BiConsumer<JobRef, Consumer<@Nullable Long>> call) {
    home = call;
  }

  /** Answers whether the job's home has answered, and asks it if not. */
  public boolean learn(JobRef job) {
    if (!ids.containsKey(job) && asked.add(job)) {
      home.accept(job, id -> note(job, id));
    }
    return ids.containsKey(job);
  }

  private void note(JobRef job, @Nullable Long id) {
    asked.remove(job);
    if (id != null) {
      ids.put(job, id);
    }
    if (ids.size() > MOST_KEPT) {
      ids.pollFirstEntry();
    }
  }

  long of(JobRef job) {
    return ids.getOrDefault(job, JobRef.UNNUMBERED);
  }
}
