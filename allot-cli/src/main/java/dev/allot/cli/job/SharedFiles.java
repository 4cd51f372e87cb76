package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Refuses a job whose tasks would overwrite each other's output. Links are not followed. */
public final class SharedFiles {
  private static final Pattern NO_FILE =
      Pattern.compile("/dev/(?:null|stdout|stderr|fd/[12])|/proc/self/fd/[12]");

  private SharedFiles() {}

  /** This is enough for items that are sure to differ. It holds for a job of one task too. */
  public static void check(TaskRequest template, Placeholder placeholder) {
    for (String file : filesOf(template)) {
      if (!placeholder.isIn(file) && !appends(template)) {
        throw ApiException.invalid(
            "every task would overwrite %s; put %s in the name, as in out-%<s.txt, or give --append"
                .formatted(file, placeholder.text()));
      }
    }
  }

  public static void check(JobSource source) throws IOException {
    // Hashes, as the names themselves might not fit in memory.
    LongStream.Builder hashes = LongStream.builder();
    source.forEach(item -> filesOf(item.task()).forEach(file -> hashes.add(hash(file))));
    long[] sorted = hashes.build().sorted().toArray();
    Set<Long> repeated =
        IntStream.range(1, sorted.length)
            .filter(i -> sorted[i] == sorted[i - 1])
            .mapToObj(i -> sorted[i])
            .collect(toSet());
    if (repeated.isEmpty()) {
      return;
    }
    Map<String, JobSource.Item> writers = new HashMap<>();
    source.forEach(
        item -> {
          for (String file : filesOf(item.task())) {
            JobSource.Item first =
                repeated.contains(hash(file)) ? writers.putIfAbsent(file, item) : null;
            if (first != null
                && !(appends(first.task()) && appends(item.task()))
                && !isSameTask(first.task(), item.task())) {
              throw ApiException.invalid(
                  "%s: its task would overwrite %s, which is also the output of %s"
                      .formatted(item.origin().get(), file, first.origin().get()));
            }
          }
        });
  }

  private static boolean appends(TaskRequest task) {
    return Boolean.TRUE.equals(task.append());
  }

  private static boolean isSameTask(TaskRequest one, TaskRequest other) {
    return one.key() != null && one.key().equals(other.key()) && one.lane().equals(other.lane());
  }

  private static List<String> filesOf(TaskRequest task) {
    return Stream.of(task.stdout(), task.stderr())
        .filter(Objects::nonNull)
        .map(file -> file.startsWith("/") || task.cwd() == null ? file : task.cwd() + "/" + file)
        .map(Files::simplifyPath)
        .filter(NO_FILE.asMatchPredicate().negate())
        .distinct()
        .toList();
  }

  private static long hash(String file) {
    return Hashing.murmur3_128().hashString(file, UTF_8).asLong();
  }
}
