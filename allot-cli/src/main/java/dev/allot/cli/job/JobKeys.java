package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.allot.api.Task;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys of one submission, in order. They name its part, so that a later submission can tell
 * whether the job has all the tasks of one that stopped.
 */
final class JobKeys {
  /** A count of keys, the sum of their hashes, and their indexes if those are short to write. */
  private static final Pattern PART =
      Pattern.compile("([1-9]\\d{0,8})-(\\p{XDigit}{1,16})(?:@([-:,\\d]+))?/.*");

  private static final int MOST_INDEX_CHARS = 120;

  /** Hashes, as the keys themselves might not fit in memory. */
  private final long[] hashes;

  private final String indexes;

  /** {@code numbers} are those from which the keys were made, or none if some are the user's. */
  JobKeys(long[] hashes, long[] numbers) {
    this.hashes = hashes;
    indexes = IndexRange.write(numbers, MOST_INDEX_CHARS);
  }

  /** It leaves out the job's name, which a new job gets only once all its tasks are read. */
  static long hash(JobSource.Item item, String job) {
    return hash(item.task().lane(), Templates.keyIn(item.task(), job, item.number()), job);
  }

  private static long hash(String lane, String key, String job) {
    String rest = key.startsWith(job + ":") ? key.substring(job.length()) : "/" + key;
    return Hashing.murmur3_128().hashString(lane + "\0" + rest, UTF_8).asLong();
  }

  /** How many of the part's tasks these lack, whoever sent them. Empty if that is not known. */
  static OptionalLong lacking(Stream<Task> tasks, String job, String part) {
    Matcher name = PART.matcher(part);
    if (!name.matches()) {
      return OptionalLong.empty();
    }
    record Key(long item, long hash) {}
    Predicate<Task> mayBelong = task -> task.item() != null;
    if (name.group(3) != null) {
      List<IndexRange> ranges = IndexRange.parseAll(name.group(3));
      mayBelong =
          task -> {
            Long index = Task.itemOf(job, task.key(), null);
            return index != null && ranges.stream().anyMatch(range -> range.contains(index));
          };
    }
    long[] stored =
        tasks
            .filter(mayBelong)
            .map(
                task ->
                    new Key(
                        requireNonNull(task.item()),
                        hash(task.lane(), requireNonNull(task.key()), job)))
            .sorted(Comparator.comparingLong(Key::item))
            .mapToLong(Key::hash)
            .distinct()
            .toArray();
    if (new JobKeys(stored, new long[0]).include(part)) {
      return OptionalLong.of(0);
    }
    long left = Long.parseLong(name.group(1)) - stored.length;
    return name.group(3) != null && left > 0 ? OptionalLong.of(left) : OptionalLong.empty();
  }

  String newPart() {
    return stem() + UUID.randomUUID();
  }

  boolean areThoseOf(String part) {
    return part.startsWith(stem());
  }

  /** Whether the part's keys are a stretch of these, as when a job is resumed with more. */
  boolean include(String part) {
    Matcher name = PART.matcher(part);
    if (!name.matches()) {
      return false;
    }
    int count = Integer.parseInt(name.group(1));
    long wanted = Long.parseUnsignedLong(name.group(2), 16);
    long sum = 0;
    for (int i = 0; i < hashes.length; i++) {
      sum += hashes[i] - (i < count ? 0 : hashes[i - count]);
      if (i + 1 >= count && sum == wanted) {
        return true;
      }
    }
    return false;
  }

  LongPredicate repeated() {
    long[] sorted = Arrays.stream(hashes).sorted().toArray();
    Set<Long> repeats =
        IntStream.range(1, sorted.length)
            .filter(i -> sorted[i] == sorted[i - 1])
            .mapToObj(i -> sorted[i])
            .collect(Collectors.toSet());
    return repeats::contains;
  }

  private String stem() {
    return hashes.length
        + "-"
        + Long.toHexString(Arrays.stream(hashes).sum())
        + (indexes.isEmpty() ? "" : "@" + indexes)
        + "/";
  }
}
