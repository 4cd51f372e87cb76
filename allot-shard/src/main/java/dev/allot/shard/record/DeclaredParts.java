package dev.allot.shard.record;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.allot.api.OpenPart;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts that a job's senders have opened and closed. An open one keeps it from being whole. */
final class DeclaredParts {
  private static final int CLOSED_KEPT = 100;

  /** By name, with how many tasks each has said are still to be sent. */
  final Map<String, Long> open = new LinkedHashMap<>();

  /** Of the open parts that gave one, the digest of the keys that are still to come. */
  final Map<String, Long> owedDigests = new LinkedHashMap<>();

  /** The hashes of the latest names that were closed, which a late request must not open again. */
  private final List<Long> closed = new ArrayList<>();

  /** Those that have left that list since it was read, and get rows of their own. */
  final List<Long> toShelve = new ArrayList<>();

  void load(RecordRow row) {
    open.putAll(row.openParts());
    owedDigests.putAll(requireNonNullElse(row.owedDigests(), Map.of()));
    closed.addAll(row.closedParts());
  }

  List<Long> latelyClosed() {
    return List.copyOf(closed);
  }

  void keepOpen(String name, long remaining) {
    open.put(name, remaining);
  }

  boolean hasLatelyClosed(String part) {
    return closed.contains(hash(part));
  }

  boolean mayHaveClosedMore() {
    return closed.size() == CLOSED_KEPT;
  }

  /** Closes each part whose rest these keys complete. Any other key only keeps it open. */
  void countTowardOthers(Set<String> keys, @Nullable String own) {
    for (String part : List.copyOf(owedDigests.keySet())) {
      if (!part.equals(own)
          && owedDigests.merge(part, -keys.stream().mapToLong(OpenPart::digestOf).sum(), Long::sum)
              == 0) {
        closeOne(part);
      }
    }
  }

  /** Names that differ only after their last slash are tries at sending the same tasks. */
  void close(String name) {
    Stream.concat(triesAt(name).stream(), Stream.of(name)).forEach(this::closeOne);
  }

  List<String> triesAt(String name) {
    String stem = stemOf(name);
    return open.keySet().stream()
        .filter(part -> part.startsWith(stem) && stemOf(part).equals(stem))
        .toList();
  }

  private static String stemOf(String part) {
    return part.contains("/") ? part.substring(0, part.lastIndexOf('/') + 1) : part;
  }

  private void closeOne(String name) {
    open.remove(name);
    if (!closed.contains(hash(name))) {
      closed.add(hash(name));
    }
    if (closed.size() > CLOSED_KEPT) {
      toShelve.add(closed.removeFirst());
    }
  }

  static long hash(String part) {
    return Hashing.murmur3_128().hashUnencodedChars(part).asLong();
  }
}
