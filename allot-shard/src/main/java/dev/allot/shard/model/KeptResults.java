package dev.allot.shard.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.allot.api.Result;
import dev.allot.api.Since;
import dev.allot.api.Task;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a job's successes that expired together had collected. It stays while the job has a
 * follower, so that finds the files however long it waits.
 *
 * @param ageMs its shard's, when they expired
 */
@Since(7)
public record KeptResults(JobRef job, List<Success> tasks, long ageMs) {
  /** No follower takes a larger job's files. */
  public static final long MOST_TASKS = 1_250_000;

  /**
   * One task. Those with no files are listed too, so that a follower can tell that it has all.
   *
   * @param keyHash the start of the SHA-256 of its key
   */
  @Since(7)
  public record Success(
      String task, @Nullable Long item, @Nullable String set, long keyHash, long finishedAtMs) {

    public static Success of(Task task) {
      Result result = requireNonNull(task.result());
      byte[] hash = Hashing.sha256().hashString(requireNonNull(task.key()), UTF_8).asBytes();
      return new Success(
          task.id(), task.item(), result.files(), Longs.fromByteArray(hash), result.finishedAtMs());
    }
  }

  /**
   * Asks one shard for a page of a lane's rows.
   *
   * @param job null for those of all jobs
   * @param from the {@link Page#next} before, or null
   */
  @Since(7)
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Query(int lane, long serial, @Nullable String job, byte @Nullable [] from) {}

  /** {@code next} is null after the last. */
  @Since(7)
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Page(List<KeptResults> rows, byte @Nullable [] next) {}
}
