package dev.allot.workload.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stands numbers in for names that millions of records repeat. */
final class NameTable {
  private final List<String> names = new ArrayList<>();
  private final Map<String, Integer> numbers = new HashMap<>();

  int numberOf(String name) {
    return numbers.computeIfAbsent(
        name,
        _ -> {
          names.add(name);
          return names.size() - 1;
        });
  }

  String name(int number) {
    return names.get(number);
  }

  /** Among 10 million ids, two share a fingerprint in one run of 400,000. */
  static long fingerprint(String taskId) {
    return Hashing.farmHashFingerprint64().hashBytes(taskId.getBytes(UTF_8)).asLong();
  }
}
