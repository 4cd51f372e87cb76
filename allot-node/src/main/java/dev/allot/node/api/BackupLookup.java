package dev.allot.node.api;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.LongOutput;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Task;
import dev.allot.env.PeerId;
import dev.allot.filestore.BackupStore;
import dev.allot.filestore.StoredOutput;
import dev.allot.node.http.ApiRequest;
import dev.allot.task.TaskId;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the objects of one call, in the store or else on their tasks' peers. It blocks. */
final class BackupLookup {
  private static final int TASKS_AT_ONCE = 100;
  private static final Pattern OUTPUT =
      Pattern.compile("/output/([^.]+)\\.([0-9]+)_(?:([0-9]+)\\.(std...)|(.+))$");

  private final ApiRequest request;
  private final @Nullable BackupStore store;
  private final @Nullable StoredOutput copies;
  private final long mostBytes;

  /** From before any peer was asked. */
  private final Supplier<View> before;

  /** Output that no member gave, with the peer that printed it. */
  private final Map<String, Printer> denied = new ConcurrentHashMap<>();

  private record Printer(PeerId peer, TaskId task, long acceptedAtMs, long startedByMs) {
    /** A restored pool has never heard of the peers of the attempts that its backup had. */
    boolean leftWithAnEarlierPool(View view) {
      Long restoredAtMs = view.poolConfig().setbacksOrNone().restoredAtMs();
      return restoredAtMs != null
          && startedByMs < restoredAtMs
          && task.ref().queue() < view.poolConfig().restoredInEra(task.shard());
    }
  }

  /** The store and its copies are null together. Longer output than {@code mostBytes} is left. */
  BackupLookup(
      ApiRequest request,
      @Nullable BackupStore store,
      @Nullable StoredOutput copies,
      long mostBytes) {
    this.request = request;
    this.store = store;
    this.copies = copies;
    this.mostBytes = mostBytes;
    before = Suppliers.memoize(() -> BackupFileRoutes.latestView(request).join());
  }

  /** Those that the pool still has. */
  static List<Task> tasksOf(ApiRequest request, Set<String> ids) {
    List<Task> tasks = new ArrayList<>();
    for (List<String> some : Iterables.partition(ids, TASKS_AT_ONCE)) {
      List<CompletableFuture<Task>> asked =
          some.stream()
              .map(id -> request.pool().<Task>call((api, reply) -> api.task(id, 0, reply)))
              .toList();
      for (CompletableFuture<Task> answer : asked) {
        try {
          tasks.add(answer.join());
        } catch (CompletionException e) {
          if (codeOf(e) != ApiError.Code.NOT_FOUND) {
            throw e;
          }
        }
      }
    }
    return tasks;
  }

  /** Null if it cannot be had. */
  byte @Nullable [] find(String key) throws IOException {
    if (store != null && mostBytes != Long.MAX_VALUE && store.mayExceed(key, mostBytes)) {
      return null;
    }
    byte[] stored = store == null ? null : store.get(key);
    Matcher name = OUTPUT.matcher(key);
    if (!name.find() || (stored != null && name.group(5) != null)) {
      return stored;
    }
    Task task = Iterables.getFirst(tasksOf(request, Set.of(name.group(1))), null);
    if (task == null || !Long.toString(task.acceptedAtMs()).equals(name.group(2))) {
      return stored;
    }
    if (name.group(5) == null) {
      // A stored copy may only point to another object, or be of a run that a restore has undone.
      var stream = Output.Stream.valueOf(name.group(4).toUpperCase(Locale.ROOT));
      int attempt = Integer.parseInt(name.group(3));
      List<Output> pieces =
          stored == null
              ? List.of()
              : requireNonNull(copies)
                  .readWhole(requireNonNull(store), task, attempt, stream, mostBytes);
      pieces = pieces.isEmpty() ? read(key, task, attempt, stream) : pieces;
      return pieces.isEmpty() || pieces.getLast().end() > mostBytes
          ? null
          : StoredOutput.objectOf(pieces, false);
    }
    for (Output.Stream stream : Output.Stream.values()) {
      LongOutput whole = task.result() == null ? null : task.result().longOutput(stream);
      if (whole != null && name.group(5).equals(whole.digest())) {
        byte[] kept = StoredOutput.objectOf(read(key, task, task.attempts(), stream), true);
        return BackupStore.fits(key, kept) ? kept : null;
      }
    }
    return null;
  }

  boolean anyDenied() {
    return !denied.isEmpty();
  }

  /**
   * The output that its own peer has denied, or that left with a drained one, so that no later
   * backup could get it. The view must be from after every {@link #find}.
   */
  List<String> dropped(View after) {
    List<PeerId> sure =
        Stream.concat(
                before.get().members().stream().filter(member -> after.member(member.id()) != null),
                after.drained().stream())
            .map(Member::id)
            .toList();
    // A stable peer that has gone since the task was sent may come back with a second copy.
    long lastGoneAtMs =
        Stream.of(before.get(), after)
            .flatMap(
                view ->
                    view.gone().stream()
                        .filter(gone -> !gone.workerOnly() && !view.drained().contains(gone)))
            .mapToLong(Member::sinceMs)
            .max()
            .orElse(Long.MIN_VALUE);
    return denied.entrySet().stream()
        .filter(each -> each.getValue().acceptedAtMs() > lastGoneAtMs)
        .filter(
            each ->
                sure.stream().anyMatch(each.getValue().peer()::mayShareDiskWith)
                    || each.getValue().leftWithAnEarlierPool(after))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** All that its peer keeps of a stream. Empty if it is not had. */
  private List<Output> read(String key, Task task, int attempt, Output.Stream stream) {
    var _ = before.get();
    List<Output> pieces = new ArrayList<>();
    while (pieces.isEmpty() || !pieces.getLast().ended()) {
      var query = OutputQuery.of(attempt, stream, pieces.isEmpty() ? 0 : pieces.getLast().end());
      Output piece;
      try {
        piece =
            request.pool().<Output>call((api, reply) -> api.output(task.id(), query, reply)).join();
      } catch (CompletionException e) {
        if (codeOf(e) != ApiError.Code.NOT_FOUND) {
          return List.of();
        }
        piece = null;
      }
      if (piece == null && !pieces.isEmpty()) {
        // A crash of its peer has cut it short.
        return pieces;
      }
      if (piece == null || (pieces.isEmpty() && isOnlyTail(task, piece))) {
        deny(key, task, attempt);
        return List.of();
      }
      if ((piece.bytes().length == 0 && !piece.ended()) || piece.end() > mostBytes) {
        return List.of();
      }
      pieces.add(piece);
    }
    return pieces;
  }

  /** Where the peer lacks a result's output, the pool answers with its tail, which may be empty. */
  private static boolean isOnlyTail(Task task, Output first) {
    return task.result() != null
        && first.attempt() == task.attempts()
        && first.ended()
        && (first.offset() > 0 || first.end() == 0);
  }

  private void deny(String key, Task task, int attempt) {
    String peer = task.peerOf(attempt);
    if (peer != null) {
      // A task lists only its last ten attempts.
      long startedByMs =
          IntStream.rangeClosed(attempt, task.attempts())
              .mapToObj(task::startOf)
              .filter(atMs -> atMs != null && atMs > 0)
              .findFirst()
              .orElse(Long.MAX_VALUE);
      denied.put(
          key,
          new Printer(
              PeerId.parse(peer),
              requireNonNull(TaskId.parse(task.id())),
              task.acceptedAtMs(),
              startedByMs));
    }
  }

  private static ApiError.Code codeOf(CompletionException failure) {
    if (failure.getCause() instanceof ApiException refusal) {
      return refusal.error().code();
    }
    throw failure;
  }
}
