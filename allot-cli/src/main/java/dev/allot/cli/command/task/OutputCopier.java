package dev.allot.cli.command.task;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Task;
import dev.allot.cli.command.Stdio;
import dev.allot.cli.output.Text;
import dev.allot.task.KeptOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;

/** Copies what is kept of an attempt's streams to their like, and says where some is missing. */
final class OutputCopier {
  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final BiFunction<String, OutputQuery, Output> pieces;
  private final Stdio stdio;
  private final PrintWriter err;
  private final String prefix;
  private boolean whole = true;
  private boolean silent;

  /** {@code prefix} goes before each notice. */
  OutputCopier(
      BiFunction<String, OutputQuery, Output> pieces, Stdio stdio, PrintWriter err, String prefix) {
    this.prefix = prefix;
    this.pieces = pieces;
    this.stdio = stdio;
    this.err = err;
  }

  /** Copies what there is by now or, when following, all until the attempt ends. */
  void copy(String id, int attempt, boolean follow) throws IOException {
    copy(copiesOf(id, attempt), follow);
  }

  /** The same for an attempt that may not be the task's last, and whose peer may be gone. */
  void copy(Task task, int attempt, boolean follow) throws IOException {
    List<Copy> copies = copiesOf(task.id(), attempt);
    for (Copy copy : copies) {
      String file = copy.stream == Output.Stream.STDOUT ? task.stdoutFile() : task.stderrFile();
      if (file != null && attempt < task.attempts()) {
        copy.takeFromKept(file, task.acceptedAtMs());
      }
    }
    copy(copies, follow);
  }

  private List<Copy> copiesOf(String id, int attempt) {
    return List.of(
        new Copy(id, attempt, Output.Stream.STDOUT, stdio.out()),
        new Copy(id, attempt, Output.Stream.STDERR, stdio.err()));
  }

  private void copy(List<Copy> copies, boolean follow) throws IOException {
    while (true) {
      for (Copy copy : copies) {
        copy.catchUp();
      }
      if (!follow || copies.stream().allMatch(copy -> copy.ended)) {
        silent = whole && copies.stream().allMatch(copy -> copy.offset == 0 && !copy.inFile);
        return;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Whether nothing was missing from any attempt that was copied. */
  boolean wasWhole() {
    return whole;
  }

  /** Whether the attempt that was copied last is known to have printed nothing by then. */
  boolean wasSilent() {
    return silent;
  }

  private final class Copy {
    final String id;
    final int attempt;
    final Output.Stream stream;
    final OutputStream out;
    long offset;
    boolean ended;
    boolean inFile;

    Copy(String id, int attempt, Output.Stream stream, OutputStream out) {
      this.id = id;
      this.attempt = attempt;
      this.stream = stream;
      this.out = out;
    }

    void catchUp() throws IOException {
      try {
        while (!ended && copyPiece()) {}
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.NOT_FOUND) {
          throw e;
        }
        missing(e.error().message());
        ended = true;
      }
    }

    /** The kept file has the task's id in its name, so one that is found here is the peer's. */
    void takeFromKept(String file, long acceptedAtMs) throws IOException {
      inFile = true;
      ended = true;
      Path kept = Path.of(KeptOutput.pathOf(file, id, acceptedAtMs, attempt, stream));
      if (Files.isRegularFile(kept, NOFOLLOW_LINKS) && Files.isReadable(kept)) {
        Files.copy(kept, out);
        out.flush();
      } else {
        say(
            "it was sent to the file %s; unless that is appended to, the next attempt moves it to %s"
                .formatted(file, kept));
      }
    }

    /** Returns whether it had any bytes. */
    private boolean copyPiece() throws IOException {
      Output piece = pieces.apply(id, OutputQuery.of(attempt, stream, offset));
      if (piece.file() != null && !inFile) {
        inFile = true;
        say("it is sent to the file " + piece.file());
      }
      if (piece.offset() > offset) {
        missing(Text.count(piece.offset() - offset, "byte") + " cut");
      }
      out.write(piece.bytes());
      out.flush();
      offset = piece.end();
      ended = piece.ended();
      return piece.bytes().length > 0;
    }

    private void missing(String cause) {
      whole = false;
      say(cause);
    }

    private void say(String notice) {
      err.println(
          (offset > 0 ? "\n" : "")
              + "allot: "
              + prefix
              + Text.word(stream)
              + ": "
              + Text.printable(notice));
    }
  }
}
