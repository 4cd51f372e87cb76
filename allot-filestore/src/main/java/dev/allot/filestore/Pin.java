package dev.allot.filestore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import dev.allot.api.FileRules;
import dev.allot.api.Job;
import dev.allot.api.Json;
import dev.allot.exec.config.FileSupply;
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

/**
 * A copy of what the results of a job and its reruns say of their files, as they were seen once.
 *
 * @param succeeded how many tasks had
 * @param ended whether the job as a whole had succeeded
 */
record Pin(long id, long acceptedAtMs, long succeeded, boolean ended, List<Collected> tasks) {
  private static final ObjectMapper JSON = Json.builder().build();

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
    return new Pin(id, acceptedAtMs, succeeded, ended, others);
  }

  /** What these pins of one job, oldest first, say together. */
  static Pin sum(List<Pin> pins) {
    Map<String, Collected> byTask = new LinkedHashMap<>();
    for (Pin pin : pins) {
      // After a restore, a task may have run again.
      pin.tasks.forEach(task -> byTask.merge(task.task(), task, Collected::orLater));
    }
    return Collections.max(pins, Comparator.comparingLong(Pin::succeeded).thenComparing(Pin::ended))
        .with(List.copyOf(byTask.values()));
  }

  void write(ObjectStore store, String folder, boolean atLevel6) throws IOException {
    List<Collected> kept =
        atLevel6
            ? tasks
            : Lists.transform(tasks, each -> new Collected(each.task(), each.item(), each.set()));
    byte[] json = JSON.writeValueAsBytes(with(kept));
    store.put(folder + FileSets.digest(json), json);
  }

  /** For a key that a listing has shown. */
  static Pin read(ObjectStore store, String key) throws IOException {
    byte[] json = store.get(key);
    if (json == null || !key.endsWith(FileSets.digest(json))) {
      throw new FileSupply.Away(key + " is damaged or cannot be read");
    }
    return JSON.readValue(json, Pin.class);
  }

  /** Oldest first. */
  static List<Pin> readAll(ObjectStore store, String folder) throws IOException {
    List<ObjectStore.Listed> objects =
        store.list(folder).stream()
            .filter(object -> FileRules.isDigest(object.key().substring(folder.length())))
            .sorted(Comparator.comparingLong(ObjectStore.Listed::writtenAtMs))
            .toList();
    Map<ObjectStore.Listed, Pin> pins = new ConcurrentHashMap<>();
    Parallel.forEach(objects, object -> pins.put(object, read(store, object.key())));
    return objects.stream().map(object -> requireNonNull(pins.get(object))).toList();
  }
}
