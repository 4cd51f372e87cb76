package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.shard.model.Dependency;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.spec.WaitKind;
import dev.allot.task.TaskRef;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's queues of singletons in their lines, from their first task until their job ends.
 */
public final class Singletons {
  /** The shard that has all lines, as one may span lanes. */
  public static final int HOME = 0;

  /** Well inside the time for which a gateway waits for a shard's answer. */
  private static final long PATIENCE_MS = 1_000;

  private final ShardState state;
  private final Parking parking;
  private final JobMail mail;
  private final Loop loop;

  /** By queue, the calls that wait for its place. */
  private final ListMultimap<Long, Countdown> placeless = ArrayListMultimap.create();

  public Singletons(ShardState state, Parking parking, JobMail mail, Loop loop) {
    this.state = state;
    this.parking = parking;
    this.mail = mail;
    this.loop = loop;
  }

  /** The wait for a singleton's turn, which is the last; null if there is none. */
  public static @Nullable Dependency lineOf(List<Dependency> waits) {
    return waits.isEmpty() || waits.getLast().kind() != WaitKind.TURN ? null : waits.getLast();
  }

  /** Says whether these singletons have their places, which a silent home leaves open. */
  public void whenInLine(List<TaskRef> tasks, Consumer<Boolean> then) {
    List<Long> ids =
        tasks.stream().map(TaskRef::queue).distinct().filter(this::lacksPlace).toList();
    // Whichever comes first counts: the last place, or the end of its patience.
    Countdown first = new Countdown(1, () -> then.accept(ids.stream().noneMatch(this::lacksPlace)));
    Countdown places = new Countdown(ids.size(), first::done);
    ids.forEach(id -> placeless.put(id, places));
    loop.afterMs(
        PATIENCE_MS,
        () ->
            state.cache.batch.guarded(
                () -> {
                  ids.forEach(id -> placeless.remove(id, places));
                  first.done();
                }));
  }

  private boolean lacksPlace(long id) {
    TaskQueue queue = state.findQueue(id);
    return queue != null && queue.placeInLine == null && standsInLine(queue);
  }

  /** A task that was cancelled without its worker's word may still run. */
  private static boolean standsInLine(TaskQueue queue) {
    return lineOf(queue.key().after()) != null && (queue.unfinished() > 0 || queue.stopping > 0);
  }

  void join(TaskQueue queue) {
    if (standsInLine(queue)) {
      mail.post(HOME, requestOf(queue));
    }
  }

  private Letter.JoinLine requestOf(TaskQueue queue) {
    return new Letter.JoinLine(
        Gates.question(queue, requireNonNull(lineOf(queue.key().after()))),
        queue.placeInLine,
        state.hasLiveRunsOf(queue));
  }

  public void receive(Letter.Placed placed) {
    long id = placed.asked().queue();
    if (!hasLeft(placed.asked()) && lacksPlace(id)) {
      TaskQueue queue = requireNonNull(parking.load(id));
      queue.placeInLine = placed.place();
      state.changed(queue);
    }
    placeless.removeAll(id).forEach(Countdown::done);
  }

  /** Answers whether the verdict gives the queue its turn, and is not about its leaving. */
  boolean receive(Letter.Verdict verdict) {
    Letter.Follow asked = verdict.of();
    if (asked.on().id() == JobRef.UNNUMBERED) {
      return !hasLeft(asked);
    }
    mail.post(
        HOME,
        new Letter.LeaveLine(asked.follower(), asked.on().id(), asked.queue(), asked.tasks()));
    return false;
  }

  /** Whether the queue that asked has ended or is gone. Its line is then told so again. */
  private boolean hasLeft(Letter.Follow asked) {
    TaskQueue queue = state.findQueue(asked.queue());
    boolean gone = queue == null || !standsInLine(queue) || !queue.job().equals(asked.follower());
    if (gone) {
      leave(asked);
    }
    return gone;
  }

  public void leaveIfOver(TaskQueue queue) {
    Dependency line = lineOf(queue.key().after());
    if (line != null && !standsInLine(queue)) {
      queue.placeInLine = null;
      leave(Gates.question(queue, line));
    }
  }

  /** A job that may still gain tasks keeps its place, so its home is asked first. */
  private void leave(Letter.Follow asked) {
    JobRef job = asked.follower();
    JobRef line = asked.on().ref();
    if (job.id() > 0 && job.livesIn(state.lanes)) {
      Dependency whole = Dependency.on(job, WaitKind.TURN, 0, Dependency.Naming.BY_ID, false);
      mail.post(
          job.homeIn(state.lanes),
          new Letter.Follow(whole, asked.queue(), asked.tasks(), line, 0, null));
    } else {
      mail.post(HOME, new Letter.LeaveLine(line, job.id(), asked.queue(), asked.tasks()));
    }
  }

  /** All its letters go by one line of the mail, so that the last comes last. */
  public void receive(Letter.RollCall call) {
    Parking.Page page = parking.page(call.fromQueue());
    page.queues().stream()
        .filter(Singletons::standsInLine)
        .forEach(queue -> mail.post(HOME, Lane.ROOT, requestOf(queue)));
    if (page.next() == null) {
      mail.post(HOME, Lane.ROOT, new Letter.AllJoined(call.era()));
    } else {
      mail.post(state.shard, new Letter.RollCall(call.era(), page.next()));
    }
  }
}
