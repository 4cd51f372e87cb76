package dev.allot.exec.run;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.allot.api.Json;
import dev.allot.api.Since;
import dev.allot.env.Runner;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.host.Folders;
import dev.allot.exec.limit.Janitor;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Ended runs with a process that outlasts SIGKILL, as one does that waits for a file server. A file
 * tells the peer's next process of each, and of each run with devices, which a crash may leave so.
 */
public final class StuckRuns {
  private static final JsonMapper JSON = Json.builder().build();

  @Since(8)
  record Note(
      String taskId, Map<String, List<String>> devices, long memoryMb, List<String> groups) {
    Runner.Stuck run() {
      return new Runner.Stuck(taskId, devices, memoryMb);
    }

    boolean hasProcesses() {
      return groups.stream().map(Path::of).flatMap(Janitor::members).findAny().isPresent();
    }
  }

  private record Entry(Runner.Stuck run, BooleanSupplier lingers) {}

  private final Path folder;
  private final Log log;
  private final Map<Path, Entry> byNote = new ConcurrentHashMap<>();

  public StuckRuns(Path folder, Log log) {
    this.folder = folder;
    this.log = log;
  }

  /** Finds those that earlier processes left, but for the cells in these folders, which go on. */
  public void inherit(Set<Path> keptCells) throws IOException {
    for (Path file : Files.exists(folder) ? Folders.list(folder) : List.<Path>of()) {
      try {
        Note note = JSON.readValue(Files.readAllBytes(file), Note.class);
        if (keptCells.stream().map(this::noteOf).noneMatch(file::equals)) {
          byNote.put(file, new Entry(note.run(), note::hasProcesses));
        }
      } catch (IOException _) {
        // A crash cut it short.
        Files.delete(file);
      }
    }
    review();
  }

  /** Comes before the run has a process. */
  void begin(Cell cell, Runner.Launch launch) {
    if (hasDevices(launch)) {
      var _ = write(cell, launch, 0);
    }
  }

  /** For a cell that was emptied or destroyed. */
  void end(Cell cell, Runner.Launch launch, long memoryMb) {
    if (cell.lingers()) {
      byNote.put(noteOf(cell), new Entry(write(cell, launch, memoryMb).run(), cell::lingers));
    } else if (hasDevices(launch)) {
      var _ = noteOf(cell).toFile().delete();
    }
  }

  private static boolean hasDevices(Runner.Launch launch) {
    return launch.devices().values().stream().anyMatch(names -> !names.isEmpty());
  }

  private Note write(Cell cell, Runner.Launch launch, long memoryMb) {
    List<String> groups = cell.groups().folders().stream().map(Path::toString).toList();
    var note = new Note(launch.taskId(), launch.devices(), memoryMb, groups);
    try {
      Folders.create(folder, "rwx------");
      Files.write(noteOf(cell), JSON.writeValueAsBytes(note));
    } catch (IOException e) {
      log.sayRarely("stuck", "a restart would forget a task that cannot be killed: " + e);
    }
    return note;
  }

  private Path noteOf(Cell cell) {
    return noteOf(cell.files().onHost());
  }

  /** Cells are numbered within their launcher's folder. */
  private Path noteOf(Path cell) {
    return folder.resolve(cell.getName(cell.getNameCount() - 2) + "." + cell.getFileName());
  }

  public void review() {
    byNote.forEach(
        (file, entry) -> {
          if (!entry.lingers().getAsBoolean()) {
            byNote.remove(file);
            var _ = file.toFile().delete();
          }
        });
  }

  public List<Runner.Stuck> all() {
    return byNote.isEmpty() ? List.of() : byNote.values().stream().map(Entry::run).toList();
  }
}
