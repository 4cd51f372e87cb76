package dev.allot.workload.load;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.report.Violation.Promise;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Sends tasks, and sends them again under the same key until the pool has taken them. */
final class TaskSender {
  private static final int BATCH = 1000;
  private static final long WATCHED_LIMIT_MS = 2000;
  private static final long FIRST_RETRY_MS = 5;
  private static final long LONGEST_RETRY_MS = 500;
  private static final int LATEST_COPY_MS = 2000;

  /** Hears what became of each task. */
  interface Listener {
    void stored(int task, String id, long sentAt);

    void abandoned(int task);
  }

  /** Watched tasks go to the larger side of a split, and leave a silent peer sooner. */
  private record Batch(IntArrayList tasks, boolean watched, long retryMs) {}

  private final Client client;
  private final TaskLog tasks;
  private final SplittableRandom random;
  private final Listener listener;
  private final IntArrayList queued = new IntArrayList();
  private final BitSet maybeStored = new BitSet();

  /** By stream, and by number within it. */
  private final Map<List<Integer>, UnwarnedClient> unwarned = new HashMap<>();

  private boolean closing;
  private @Nullable ApiError lastError;

  TaskSender(Client client, SplittableRandom random, Listener listener) {
    this.client = client;
    this.tasks = client.tasks();
    this.random = random;
    this.listener = listener;
  }

  void sendWatched(int[] watched) {
    sendInBatches(watched, true);
  }

  void queue(int task) {
    queued.add(task);
  }

  void flush() {
    int[] all = queued.toIntArray();
    queued.clear();
    sendInBatches(all, false);
  }

  /** From now on a task that was only ever refused is given up, unless it is watched. */
  void close() {
    closing = true;
  }

  @Nullable ApiError lastError() {
    return lastError;
  }

  private void sendInBatches(int[] all, boolean watched) {
    for (int from = 0; from < all.length; from += BATCH) {
      int[] batch = Arrays.copyOfRange(all, from, Math.min(all.length, from + BATCH));
      int peer = send(new Batch(IntArrayList.wrap(batch), watched, FIRST_RETRY_MS));
      sendCopies(batch, peer);
    }
  }

  private int send(Batch batch) {
    if (batch.watched() && client.workload().clients() > 0) {
      int[] sent = batch.tasks().toIntArray();
      return senderOf(sent[0])
          .submit(requests(sent), taker(sent, () -> {}, () -> retryLater(batch)));
    }
    int peer = batch.watched() ? client.targets().steady() : client.targets().any();
    long limitMs = batch.watched() ? WATCHED_LIMIT_MS : Calls.USUAL_LIMIT_MS;
    submit(peer, limitMs, batch.tasks().toIntArray(), () -> retryLater(batch));
    return peer;
  }

  private UnwarnedClient senderOf(int task) {
    return unwarned.computeIfAbsent(
        List.of(tasks.stream(task), task % client.workload().clients()),
        _ -> new UnwarnedClient(client, random));
  }

  /** Half of the copies race their originals, and the rest come when those may be running. */
  private void sendCopies(int[] batch, int firstPeer) {
    int[] copies = Arrays.stream(batch).filter(this::drawsCopy).toArray();
    if (copies.length > 0) {
      Arrays.stream(copies).forEach(maybeStored::set);
      client
          .clock()
          .afterMs(
              random.nextBoolean() ? 0 : random.nextInt(LATEST_COPY_MS),
              () ->
                  submit(
                      client.targets().anyBut(firstPeer), Calls.USUAL_LIMIT_MS, copies, () -> {}));
    }
  }

  private boolean drawsCopy(int task) {
    double resubmit = streamOf(task).resubmit();
    return resubmit > 0 && random.nextDouble() < resubmit;
  }

  private void submit(int peer, long limitMs, int[] batch, Runnable afterAnswer) {
    List<TaskRequest> requests = requests(batch);
    Reply<List<Submission>> taker = taker(batch, () -> client.targets().shun(peer), afterAnswer);
    client
        .calls()
        .<List<Submission>>call(
            peer,
            limitMs,
            (calls, answer) -> calls.submit(requests, answer),
            taker::ok,
            taker::fail);
  }

  private List<TaskRequest> requests(int[] batch) {
    return Arrays.stream(batch).mapToObj(this::request).toList();
  }

  private Reply<List<Submission>> taker(int[] batch, Runnable ifAllFailed, Runnable afterAnswer) {
    long sentAt = client.clock().now();
    return Reply.of(
        answers -> {
          checkState(answers.size() == batch.length, "one answer is due for each task");
          for (int i = 0; i < batch.length; i++) {
            takeAnswer(batch[i], answers.get(i), sentAt);
          }
          if (answers.stream().allMatch(answer -> answer.error() != null)) {
            ifAllFailed.run();
          }
          afterAnswer.run();
        },
        error -> {
          lastError = error;
          if (error.code() == ApiError.Code.UNAVAILABLE) {
            Arrays.stream(batch).forEach(maybeStored::set);
          }
          afterAnswer.run();
        });
  }

  private void takeAnswer(int task, Submission answer, long sentAt) {
    if (answer.error() != null) {
      lastError = answer.error();
    }
    switch (answer.status()) {
      case ACCEPTED, DUPLICATE -> listener.stored(task, requireNonNull(answer.id()), sentAt);
      case UNKNOWN -> maybeStored.set(task);
      case REFUSED -> {}
      case CONFLICT ->
          tasks
              .findings()
              .add(Promise.ONE_RESULT, "an identical resend was a conflict", answer::toString);
    }
  }

  private void retryLater(Batch batch) {
    if (batch.tasks().intStream().allMatch(tasks::isAccepted)) {
      return;
    }
    client.clock().afterMs(batch.retryMs(), () -> retry(batch));
  }

  private void retry(Batch batch) {
    IntArrayList again = new IntArrayList();
    for (int task : batch.tasks().toIntArray()) {
      if (tasks.isAccepted(task)) {
        continue;
      }
      if (mayGiveUp(batch, task)) {
        tasks.abandonRefused(task, client.clock().now());
        listener.abandoned(task);
      } else {
        again.add(task);
      }
    }
    if (!again.isEmpty()) {
      long retryMs = Math.min(LONGEST_RETRY_MS, 2 * batch.retryMs());
      send(new Batch(again, batch.watched(), retryMs));
    }
  }

  /**
   * A key is tied to one shard. If a closed loop kept its places for keys that are refused for
   * minutes, they would soon take them all, and it would offer the lane's other shards nothing.
   */
  private boolean mayGiveUp(Batch batch, int task) {
    boolean holdsPlace =
        batch.retryMs() == LONGEST_RETRY_MS
            && streamOf(task).arrival().outstanding() != null
            && client.targets().mayHaveLostShard();
    return (closing || holdsPlace) && !batch.watched() && !maybeStored.get(task);
  }

  private TaskRequest request(int task) {
    TaskStream stream = streamOf(task);
    List<String> needs = stream.needs().isEmpty() ? null : stream.needs();
    long durationMs = tasks.durationMs(task);
    return TaskRequest.builder(stream.lane())
        .key(tasks.key(task))
        .sleepMs(stream.computes() ? null : durationMs)
        .command(stream.computes() ? client.driver().computeCommand(durationMs) : null)
        .memoryMb(client.workload().memoryLimitMb(stream))
        .suspend(stream.suspend())
        .preemptible(stream.preemptible() ? true : null)
        .near(stream.near())
        .job(stream.job())
        .priority(stream.priority())
        .slots(stream.slots())
        .machines(stream.machines())
        .needs(needs)
        .devices(stream.devices().isEmpty() ? null : stream.devices())
        .build();
  }

  private TaskStream streamOf(int task) {
    return client.workload().streams().get(tasks.stream(task));
  }
}
