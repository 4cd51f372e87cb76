package dev.allot.filestore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.allot.api.Attempt;
import dev.allot.api.BackupObject;
import dev.allot.api.JobInput;
import dev.allot.api.LongOutput;
import dev.allot.api.Output;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.spec.FileSpec;
import dev.allot.spec.ProcessSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gathers the objects that some rows name. {@link LaneSweep} keeps at least these. */
public final class NamedObjects {
  private final List<Lane> lanes;
  private final Map<String, List<Long>> identitiesByPath = new HashMap<>();
  private final @Nullable BackupStore store;
  private final Set<String> pinsListed = new HashSet<>();
  private final Set<BackupObject> found = new LinkedHashSet<>();

  /** The store is null if the pool has none. */
  public NamedObjects(LaneTree tree, @Nullable BackupStore store) {
    lanes = tree.leavesWithin("");
    this.store = store;
  }

  public List<BackupObject> all() {
    return List.copyOf(found);
  }

  public void addUnfinished(String lane, ProcessSpec process) throws IOException {
    addInputs(lane, process, BackupObject.Need.REQUIRED);
  }

  public void addFinished(Lane lane, Task task) throws IOException {
    Result result = requireNonNull(task.result());
    addCollected(lane, result.files());
    if (task.request() != null) {
      // It may have failed because they were lost.
      addInputs(task.lane(), ProcessSpec.of(task.request()), BackupObject.Need.WANTED);
    }
    if (task.attempts() == 0) {
      return;
    }
    String start = new ObjectKeys(lane.identity()).outputs(task.id(), task.acceptedAtMs());
    addAttempts(start, task, task.attempts() - 1);
    for (Output.Stream stream : Output.Stream.values()) {
      String last = start + StoredOutput.nameOf(task.attempts(), stream);
      LongOutput whole = result.longOutput(stream);
      Output tail = result.output(stream, 0);
      if (whole != null) {
        add(
            whole.digest() == null ? last : start + whole.digest(),
            whole.place() == LongOutput.Place.STORE
                ? BackupObject.Need.REQUIRED
                : BackupObject.Need.WANTED);
      } else if (tail == null || tail.offset() > 0) {
        add(last, BackupObject.Need.WANTED);
      } else if (result.outputLost() != null) {
        add(last, BackupObject.Need.OPTIONAL);
      }
    }
  }

  /** For a task that was unfinished in its snapshot. It may have gone on since. */
  public void addAttemptsSoFar(Task task) {
    int ended = task.attempts() - (task.state() == Task.State.WAITING ? 0 : 1);
    keysOf(task.lane())
        .forEach(lane -> addAttempts(lane.outputs(task.id(), task.acceptedAtMs()), task, ended));
  }

  /** An attempt with no exit code never began, or was given up with its peer. */
  private void addAttempts(String start, Task task, int attempts) {
    Set<Integer> unreported =
        requireNonNullElse(task.earlierAttempts(), List.<Attempt>of()).stream()
            .filter(attempt -> attempt.exitCode() == null)
            .map(Attempt::attempt)
            .collect(Collectors.toSet());
    for (int attempt = 1; attempt <= attempts; attempt++) {
      for (Output.Stream stream : Output.Stream.values()) {
        add(
            start + StoredOutput.nameOf(attempt, stream),
            unreported.contains(attempt) ? BackupObject.Need.OPTIONAL : BackupObject.Need.WANTED);
      }
    }
  }

  public void addCollected(Lane lane, @Nullable String set) {
    if (set != null) {
      add(new ObjectKeys(lane.identity()).set(set), BackupObject.Need.REQUIRED);
    }
  }

  private void addInputs(String path, ProcessSpec process, BackupObject.Need need)
      throws IOException {
    for (String set : requireNonNullElse(process.sets(), List.<String>of())) {
      List<String> keys = keysOf(path).stream().map(lane -> lane.set(set)).toList();
      for (String key : keys.size() > 1 ? stored(keys) : keys) {
        add(key, need);
      }
    }
    FileSpec files = process.files();
    for (JobInput input : files == null ? List.<JobInput>of() : files.inputs()) {
      for (ObjectKeys lane : keysOf(path)) {
        if (store != null && pinsListed.add(lane.pins(input.job()))) {
          store.keysUnder(lane.pins(input.job())).stream()
              .filter(ObjectKeys::isFinished)
              .forEach(pin -> add(pin, BackupObject.Need.WANTED));
        }
      }
    }
  }

  /** A task's row has only its lane's path, which a removed lane may have lost to another. */
  private List<ObjectKeys> keysOf(String path) {
    return Lists.transform(
        identitiesByPath.computeIfAbsent(
            path,
            _ ->
                lanes.stream()
                    .filter(lane -> lane.sentTo().equals(path))
                    .map(Lane::identity)
                    .toList()),
        ObjectKeys::new);
  }

  /** Those that the store has, or else the first, to be found missing. */
  private List<String> stored(List<String> keys) throws IOException {
    List<String> stored = new ArrayList<>();
    for (String key : keys) {
      if (store != null && store.has(key)) {
        stored.add(key);
      }
    }
    return stored.isEmpty() ? keys.subList(0, 1) : stored;
  }

  private void add(String key, BackupObject.Need need) {
    found.add(new BackupObject(key, need));
  }
}
