package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The keys of one submission, in order. They name its part, so that a later submission can tell
 * whether it has all the tasks of one that stopped.
 */
final class JobKeys {
  private static final Pattern PART = Pattern.compile("([1-9]\\d{0,8})-(\\p{XDigit}{1,16})/.*");

  /** Hashes, as the keys themselves might not fit in memory. */
  private final long[] hashes;

  JobKeys(long[] hashes) {
    this.hashes = hashes;
  }

  /** It leaves out the job's name, which a new job gets only once all its tasks are read. */
  static long hash(JobSource.Item item, String job) {
    String key = Templates.keyIn(item.task(), job, item.number());
    String rest = key.startsWith(job + ":") ? key.substring(job.length()) : "/" + key;
    return Hashing.murmur3_128().hashString(item.task().lane() + "\0" + rest, UTF_8).asLong();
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
    return hashes.length + "-" + Long.toHexString(Arrays.stream(hashes).sum()) + "/";
  }
}
