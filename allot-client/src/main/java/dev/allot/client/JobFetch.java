package dev.allot.client;

import dev.allot.api.FileSet;
import dev.allot.files.Depot;
import dev.allot.files.FileSets;
import dev.allot.files.Packer;
import dev.allot.files.Parallel;
import dev.allot.files.Unpacker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Fetches a job's files, whose lists together may not fit the heap. It first measures each task's
 * list, and then unpacks a group of tasks at a time.
 */
final class JobFetch {
  private static final int NAMES_AT_ONCE = 100_000;

  private final Depot depot;

  /** Each task's folder and set. */
  private final List<Map.Entry<String, String>> tasks;

  private final int[] names;

  /** The first few, by digest, so that a small job's lists are read only once. */
  private final Map<String, FileSet> kept = new ConcurrentHashMap<>();

  private long allNames;
  private long allBytes;
  private int digits;

  JobFetch(Depot depot, List<Map.Entry<String, String>> tasks) {
    this.depot = depot;
    this.tasks = tasks;
    names = new int[tasks.size()];
  }

  void into(Path folder, String prefix, Packer.Progress progress, Consumer<FileSet> onGroup)
      throws IOException {
    Parallel.forEach(IntStream.range(0, names.length).boxed().toList(), i -> measure(i, read(i)));
    long done = 0;
    int next = 0;
    do {
      List<Integer> group = new ArrayList<>();
      for (int sum = 0; next < names.length && sum < NAMES_AT_ONCE; next++) {
        group.add(next);
        sum += names[next];
      }
      Map<Integer, FileSet> sets = new ConcurrentHashMap<>();
      Parallel.forEach(
          group,
          i -> {
            FileSet own = read(i);
            sets.put(i, own.under(prefix + own.spell(tasks.get(i).getKey(), digits)));
          });
      FileSet set = FileSets.of(sets.values().stream().flatMap(own -> own.entries().stream()));
      long before = done;
      Unpacker.unpack(set, folder, depot, (bytes, _) -> progress.at(before + bytes, allBytes));
      done += set.bytes();
      onGroup.accept(set);
    } while (next < names.length);
  }

  private FileSet read(int task) throws IOException {
    String digest = tasks.get(task).getValue();
    FileSet set = kept.get(digest);
    return set != null ? set : FileSets.read(depot.set(digest));
  }

  private synchronized void measure(int task, FileSet set) {
    names[task] = set.entries().size();
    allNames += names[task];
    allBytes += set.bytes();
    digits = Math.max(digits, set.paddedDigits(tasks.get(task).getKey()));
    if (allNames <= NAMES_AT_ONCE) {
      kept.put(tasks.get(task).getValue(), set);
    }
  }
}
