package dev.allot.cli.command.task;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.ExitGuard;
import dev.allot.client.AllotClient;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A task that is a line of a Makefile. Once this command ends, or make is interrupted, make takes
 * the line for dead. What the task wrote after that would pass for finished. So such a task is
 * taken back, and until that is done a note in make's folder tells the next make to do it first.
 */
final class MakeLine {
  private static final String NOTE_PREFIX = ".allot-unfinished-";

  private final AllotClient client;
  private final PrintWriter err;
  private final String target;
  private final long modifiedAtMs;
  private final Path ownNote = Path.of(NOTE_PREFIX + UUID.randomUUID());
  private boolean hasLeft;

  /** Empty if no task was stored. */
  private final CompletableFuture<Optional<Line>> sent = new CompletableFuture<>();

  /** The id is empty if the pool never said whether it has the task. */
  private record Line(String id, long modifiedAtMs, String target) {}

  MakeLine(AllotClient client, String target, PrintWriter err) {
    this.client = client;
    this.err = err;
    this.target = target;
    modifiedAtMs = new File(target).lastModified();
  }

  int run(Supplier<Submission> submit, TaskWaiter waiter, TaskRequest request) throws IOException {
    if (target.isEmpty()) {
      takeBackEarlierLines();
    }
    try (var _ = new ExitGuard(this::leave)) {
      int exitCode = waiter.await(send(submit), request);
      if (waiter.hasLeftTask()) {
        leave();
      }
      return exitCode;
    }
  }

  private String send(Supplier<Submission> submit) {
    try {
      Submission submission = submit.get();
      if (submission.status() == Submission.Status.UNKNOWN) {
        writeNote(new Line("", modifiedAtMs, target));
      }
      String id = SubmitCommand.idOf(submission);
      sent.complete(Optional.of(new Line(id, modifiedAtMs, target)));
      return id;
    } finally {
      sent.complete(Optional.empty());
    }
  }

  private synchronized void leave() {
    Line line = sent.join().orElse(null);
    if (line == null || hasLeft) {
      return;
    }
    hasLeft = true;
    writeNote(line);
    try {
      takeBack(line, ownNote);
    } catch (ApiException | IOException e) {
      err.printf("allot: task %s may still write %s: %s%n", line.id(), target, e.getMessage());
    }
    err.flush();
  }

  private void writeNote(Line line) {
    if (target.isEmpty()) {
      return;
    }
    try {
      Files.write(ownNote, List.of(line.id(), Long.toString(line.modifiedAtMs()), line.target()));
    } catch (IOException e) {
      err.printf("allot: cannot write %s, so check %s before the next make%n", ownNote, target);
    }
  }

  private void takeBackEarlierLines() throws IOException {
    try (var notes = Files.newDirectoryStream(Path.of(""), NOTE_PREFIX + "*")) {
      for (Path note : notes) {
        List<String> fields = Files.readAllLines(note);
        if (fields.size() != 3 || fields.getFirst().isEmpty()) {
          throw new CommandException(
              "an earlier make may have left a task that writes %s. Once `allot queue` shows none, remove that and %s"
                  .formatted(fields.size() == 3 ? fields.getLast() : "a target", note));
        }
        takeBack(new Line(fields.get(0), Long.parseLong(fields.get(1)), fields.get(2)), note);
      }
    }
  }

  private void takeBack(Line line, Path note) throws IOException {
    try {
      client.cancel(line.id());
    } catch (ApiException e) {
      // A task whose result has expired has ended long ago.
      if (e.error().code() != ApiError.Code.NOT_FOUND) {
        throw e;
      }
    } finally {
      setAside(line);
    }
    Files.deleteIfExists(note);
  }

  /** It is not deleted, as it may be one that the Makefile calls precious. */
  private void setAside(Line line) throws IOException {
    File file = new File(line.target());
    if (file.isFile() && file.lastModified() != line.modifiedAtMs()) {
      String aside = file + ".interrupted-" + line.id();
      // An earlier part of the same task's work may be there already.
      while (new File(aside).exists()) {
        aside += "+";
      }
      if (file.renameTo(new File(aside))) {
        err.printf("allot: %s may be half made, and is now %s%n", file, aside);
      } else if (file.exists()) {
        throw new IOException(file + " may be half made, and cannot be renamed");
      }
    }
  }
}
