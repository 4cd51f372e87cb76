package dev.allot.cli.command.task;

import com.google.common.collect.Iterables;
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
import java.util.Map;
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
  private final Map<String, String> environment;
  private final long modifiedAtMs;
  private final Path ownNote = Path.of(NOTE_PREFIX + UUID.randomUUID());
  private boolean hasLeft;

  /** The task's id, or empty if none was stored. */
  private final CompletableFuture<Optional<String>> sent = new CompletableFuture<>();

  /**
   * A line that was left.
   *
   * @param id empty if the pool never said whether it has the task
   * @param others the targets that its recipe makes besides
   */
  private record Line(String id, long modifiedAtMs, String target, List<String> others) {}

  MakeLine(AllotClient client, String target, Map<String, String> environment, PrintWriter err) {
    this.environment = environment;
    this.client = client;
    this.err = err;
    this.target = target;
    modifiedAtMs = new File(target).lastModified();
  }

  int run(Supplier<Submission> submit, TaskWaiter waiter, TaskRequest request) throws IOException {
    if (target.isEmpty()) {
      takeBackEarlierLines();
    }
    boolean endedByItself = false;
    try (var _ = new ExitGuard(this::onSignal)) {
      int exitCode = waiter.await(send(submit), request);
      endedByItself = exitCode == 0 || waiter.hasFailedByItself();
      if (!endedByItself) {
        leave(!isChildOfMake());
      }
      return exitCode;
    } finally {
      if (!endedByItself && isChildOfMake()) {
        Runtime.getRuntime().addShutdownHook(new Thread(this::dieBySignal));
      }
    }
  }

  private void onSignal() {
    leave(true);
    if (isChildOfMake()) {
      dieBySignal();
    }
  }

  private boolean isChildOfMake() {
    String make = environment.get(MakeFunction.PID_VARIABLE);
    return !target.isEmpty()
        && ProcessHandle.current()
            .parent()
            .filter(parent -> Long.toString(parent.pid()).equals(make))
            .isPresent();
  }

  /**
   * Make then deletes what the recipe has changed. Only it knows that, and whether the Makefile
   * ignores the failure or calls a target precious.
   */
  private void dieBySignal() {
    err.flush();
    try {
      new ProcessBuilder("/bin/sh", "-c", "kill -KILL $PPID").start().onExit().join();
    } catch (IOException e) {
      err.printf("allot: %s may be half made: %s%n", target, e.getMessage());
    }
  }

  private String send(Supplier<Submission> submit) {
    try {
      Submission submission = submit.get();
      if (submission.status() == Submission.Status.UNKNOWN) {
        writeNote(ownLine(""));
      }
      String id = SubmitCommand.idOf(submission);
      sent.complete(Optional.of(id));
      return id;
    } finally {
      sent.complete(Optional.empty());
    }
  }

  private synchronized void leave(boolean setsAside) {
    String id = sent.join().orElse(null);
    if (id == null || hasLeft) {
      return;
    }
    hasLeft = true;
    Line line = ownLine(id);
    writeNote(line);
    try {
      takeBack(line, ownNote, setsAside);
    } catch (ApiException | IOException e) {
      err.printf("allot: task %s may still write %s: %s%n", line.id(), target, e.getMessage());
    }
    err.flush();
  }

  private Line ownLine(String id) {
    List<String> others = List.of();
    try {
      others = target.isEmpty() ? others : MakeGroup.others(target, environment);
    } catch (IOException e) {
      err.printf("allot: %s, so check any others before the next make%n", e.getMessage());
    }
    return new Line(id, modifiedAtMs, target, others);
  }

  private void writeNote(Line line) {
    if (target.isEmpty()) {
      return;
    }
    try {
      List<String> fields = List.of(line.id(), Long.toString(line.modifiedAtMs()), line.target());
      Files.write(ownNote, Iterables.concat(fields, line.others()));
    } catch (IOException e) {
      err.printf("allot: cannot write %s, so check %s before the next make%n", ownNote, target);
    }
  }

  private void takeBackEarlierLines() throws IOException {
    try (var notes = Files.newDirectoryStream(Path.of(""), NOTE_PREFIX + "*")) {
      for (Path note : notes) {
        List<String> fields = Files.readAllLines(note);
        if (fields.size() < 3 || fields.getFirst().isEmpty()) {
          throw new CommandException(
              "an earlier make may have left a task that writes %s. Once `allot queue` shows none, remove that and %s"
                  .formatted(
                      fields.size() < 3
                          ? "a target"
                          : String.join(", ", fields.subList(2, fields.size())),
                      note));
        }
        List<String> others = fields.subList(3, fields.size());
        takeBack(
            new Line(fields.get(0), Long.parseLong(fields.get(1)), fields.get(2), others),
            note,
            true);
      }
    }
  }

  private void takeBack(Line line, Path note, boolean setsAside) throws IOException {
    boolean mayHaveRun = true;
    try {
      mayHaveRun = client.cancel(line.id()).attempts() > 0;
    } catch (ApiException e) {
      // A task whose result has expired has ended long ago.
      if (e.error().code() != ApiError.Code.NOT_FOUND) {
        throw e;
      }
    } finally {
      File file = new File(line.target());
      if (setsAside && file.lastModified() != line.modifiedAtMs()) {
        setAside(file, line.id());
      }
      // Nobody knew them when the line began, so nothing tells whether they have changed.
      for (String other : setsAside && mayHaveRun ? line.others() : List.<String>of()) {
        setAside(new File(other), line.id());
      }
    }
    Files.deleteIfExists(note);
  }

  /** It is not deleted, as it may be one that the Makefile calls precious. */
  private void setAside(File file, String id) throws IOException {
    if (file.isFile()) {
      String aside = file + ".interrupted-" + id;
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
