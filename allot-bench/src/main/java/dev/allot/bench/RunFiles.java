package dev.allot.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.allot.workload.history.RunLog;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Reads the files that peers write with {@code --record-runs}. */
final class RunFiles {
  private static final int FIELDS = 6;

  /** Moves a peer's time onto the load's clock. */
  interface Correction {
    Correction NONE = (_, micros) -> micros;

    long apply(String peer, long micros);
  }

  private final RunLog runs = new RunLog();
  private final Correction correction;
  private long badLines;

  private RunFiles(Correction correction) {
    this.correction = correction;
  }

  /**
   * Reads files, and all the files under folders. One may hold several peers' records, and is
   * gzipped if its name says so.
   */
  static RunLog read(List<Path> paths, Correction correction, Consumer<String> notes)
      throws IOException {
    Set<Path> files = new TreeSet<>();
    for (Path path : paths) {
      try (Stream<Path> under = Files.walk(path.toRealPath())) {
        under.filter(Files::isRegularFile).forEach(files::add);
      }
    }
    RunFiles reader = new RunFiles(correction);
    for (Path file : files) {
      reader.readFile(file);
    }
    if (reader.badLines > 0) {
      notes.accept(
          reader.badLines + " lines of the run records were unreadable, as a crash may leave them");
    }
    return reader.runs;
  }

  private void readFile(Path file) throws IOException {
    try (InputStream stored = Files.newInputStream(file);
        InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(stored) : stored) {
      var lines = new BufferedReader(new InputStreamReader(in, UTF_8));
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (!take(Splitter.on('\t').splitToList(line))) {
          badLines++;
        }
      }
    } catch (IOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private boolean take(List<String> fields) {
    if (fields.size() != FIELDS) {
      return false;
    }
    Long micros = Longs.tryParse(fields.get(1));
    String peer = fields.get(2);
    String task = fields.get(3);
    Integer attempt = Ints.tryParse(fields.get(4));
    Integer detail = Ints.tryParse(fields.get(5));
    if (micros == null || attempt == null || detail == null) {
      return false;
    }
    switch (fields.getFirst()) {
      case "S" -> runs.started(correction.apply(peer, micros), peer, task, attempt, detail);
      case "V" ->
          runs.speedChanged(correction.apply(peer, micros), peer, task, attempt, detail / 1e6);
      case "C" -> runs.cpuRead(correction.apply(peer, micros), detail / 1e6);
      case "P" -> runs.suspended(correction.apply(peer, micros), peer, task, attempt);
      case "R" -> runs.resumed(correction.apply(peer, micros), peer, task, attempt);
      case "E" -> runs.ended(correction.apply(peer, micros), peer, task, attempt, detail == 1);
      default -> {
        return false;
      }
    }
    return true;
  }
}
