package dev.allot.filestore;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.FileRules;
import dev.allot.api.Job;
import dev.allot.api.Json;
import dev.allot.api.Since;
import dev.allot.files.Collected;
import dev.allot.files.FileSets;
import dev.allot.files.JobChain;
import dev.allot.files.Parallel;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of what the results of a job and its reruns say of their files, as they were seen once.
 *
 * @param succeeded how many tasks had
 * @param ended whether the job as a whole had succeeded. With {@link ObjectKeys#ENDED}, it had
 *     ended in some other way.
 * @param era that of the pool when it was made, if the pool has ever gone back in time
 * @param undone tasks that earlier pins name, and that have ended without success since it did
 */
record Pin(
    long id,
    long acceptedAtMs,
    long succeeded,
    boolean ended,
    List<Collected> tasks,
    @Since(6) @Nullable Long era,
    @Since(6) @Nullable List<String> undone) {
  private static final ObjectMapper JSON = Json.builder().build();

  Pin(long id, long acceptedAtMs, long succeeded, boolean ended, List<Collected> tasks) {
    this(id, acceptedAtMs, succeeded, ended, tasks, null, null);
  }

  static Pin of(JobChain chain, List<Collected> tasks) {
    Job first = chain.first();
    return new Pin(
        first.id(),
        requireNonNullElse(first.acceptedAtMs(), 0L),
        chain.succeeded(),
        first.state() == Job.State.SUCCEEDED,
        tasks);
  }

  Pin with(List<Collected> others) {
    return new Pin(id, acceptedAtMs, succeeded, ended, others, era, undone);
  }

  Pin undoing(List<String> ids) {
    return new Pin(id, acceptedAtMs, succeeded, ended, tasks, era, ids.isEmpty() ? null : ids);
  }

  List<String> undoneOrNone() {
    return requireNonNullElse(undone, List.of());
  }

  Pin seenIn(long present) {
    return new Pin(
        id, acceptedAtMs, succeeded, ended, tasks, present == 0 ? null : present, undone);
  }

  long eraOrFirst() {
    return requireNonNullElse(era, 0L);
  }

  boolean listsAll() {
    return tasks.size() >= succeeded;
  }

  /**
   * The latest era in which one of these listed all its job's successes. What earlier eras pinned
   * may never happen again.
   */
  static long eraOfNewStart(List<Pin> pins) {
    return pins.stream().filter(Pin::listsAll).mapToLong(Pin::eraOrFirst).max().orElse(0);
  }

  /** What these pins of one job, oldest first, say together. */
  static Pin sum(List<Pin> all) {
    long fromEra = eraOfNewStart(all);
    List<Pin> pins =
        all.stream()
            .filter(pin -> pin.eraOrFirst() >= fromEra)
            .sorted(Comparator.comparingLong(Pin::eraOrFirst))
            .toList();
    Map<String, Collected> byTask = new LinkedHashMap<>();
    for (Pin pin : pins) {
      // After a restore, a task may have run again.
      pin.tasks.forEach(task -> byTask.merge(task.task(), task, Collected::orLater));
      pin.undoneOrNone().forEach(byTask::remove);
    }
    return Collections.max(
            pins,
            Comparator.comparingLong(Pin::eraOrFirst)
                .thenComparingLong(Pin::succeeded)
                .thenComparing(Pin::ended))
        .with(List.copyOf(byTask.values()));
  }

  void write(ObjectStore store, String start) throws IOException {
    byte[] json = JSON.writeValueAsBytes(this);
    store.put(start + FileSets.digest(json), json);
  }

  /** For a key that a listing has shown. */
  static Pin read(ObjectStore store, String key) throws IOException {
    return JSON.readValue(CheckedRead.ofListed(store, key), Pin.class);
  }

  /**
   * Those whose keys are this start and a digest, oldest first. A damaged one is left out, and its
   * key given to {@code damaged}, on any thread.
   */
  static List<Pin> readAll(ObjectStore store, String start, Consumer<String> damaged)
      throws IOException {
    List<ObjectStore.Listed> objects =
        store.list(start.substring(0, start.lastIndexOf('/') + 1)).stream()
            .filter(object -> object.key().startsWith(start))
            .filter(object -> FileRules.isDigest(object.key().substring(start.length())))
            .sorted(Comparator.comparingLong(ObjectStore.Listed::writtenAtMs))
            .toList();
    Map<ObjectStore.Listed, Pin> pins = new ConcurrentHashMap<>();
    Parallel.forEach(
        objects,
        object -> {
          try {
            pins.put(object, read(store, object.key()));
          } catch (CheckedRead.Damaged _) {
            damaged.accept(object.key());
          }
        });
    return objects.stream().flatMap(object -> Stream.ofNullable(pins.get(object))).toList();
  }
}
