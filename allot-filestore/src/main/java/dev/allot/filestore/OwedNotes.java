package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.allot.api.Json;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.host.Folders;
import dev.allot.files.FileSets;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * A file for each copy of output that this peer owes, so that it still owes them after a restart.
 * They are not synced, as the output itself is not.
 */
record OwedNotes(Path folder, IntSupplier level, Log log) {
  private static final JsonMapper JSON = Json.builder().build();

  List<EndedStream> load() throws IOException {
    List<EndedStream> found = new ArrayList<>();
    for (Path note : Folders.list(Folders.create(folder, "rwx------"))) {
      try {
        found.add(JSON.readValue(Files.readAllBytes(note), EndedStream.class));
      } catch (IOException _) {
        // A crash cut it short.
        Files.delete(note);
      }
    }
    return found;
  }

  void add(EndedStream stream) {
    try {
      Files.write(noteOf(stream), JSON.writeValueAsBytes(stream.atLevel(level.getAsInt())));
    } catch (IOException e) {
      log.sayRarely("owed output", "a restart would forget a copy of output that is owed: " + e);
    }
  }

  /** One that stays only has its copy made again. */
  void remove(EndedStream stream) {
    var _ = noteOf(stream).toFile().delete();
  }

  /** As 0.9.0 names it, which knows no start. */
  private Path noteOf(EndedStream stream) {
    String name = stream.atLevel(7).toString().replace(", startedAtMs=null]", "]");
    return folder.resolve(FileSets.digest(name.getBytes(UTF_8)));
  }
}
