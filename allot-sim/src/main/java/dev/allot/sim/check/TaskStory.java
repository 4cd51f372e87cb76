package dev.allot.sim.check;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.workload.history.Odometer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that the clients and the workers have seen of one task. */
public final class TaskStory {
  static final long NEVER_DENIED = -1;

  private final TaskRequest request;

  /** Its own limit, or else its lane's. */
  final long timeLimitMs;

  final List<Run> runs = new ArrayList<>();

  /** If it is on several machines, the runs on all but the first. */
  final List<Run> members = new ArrayList<>();

  @Nullable String id;
  @Nullable Task outcome;
  int sendsNotRefused;
  boolean toldAccepted;
  boolean acknowledged;
  boolean cancelAsked;
  boolean inFeed;
  boolean inJobFeed;

  /** Since it was last sent, a send has proved invalid for want of its lane. */
  boolean laneIsGone;

  /** A send was refused for good, as its job had been cancelled. */
  boolean shutOut;

  /** The epoch in which the latest such send left. */
  long deniedSinceEpoch = NEVER_DENIED;

  TaskStory(TaskRequest request, long timeLimitMs) {
    this.timeLimitMs = timeLimitMs;
    this.request = request;
  }

  public TaskRequest request() {
    return request;
  }

  public String key() {
    return requireNonNull(request.key());
  }

  /** Null until it has been acknowledged. */
  public @Nullable String id() {
    return acknowledged ? id : null;
  }

  /** Null until a client has seen its result. */
  public @Nullable Task outcome() {
    return outcome;
  }

  /** The number of the attempt that started last. */
  public int lastAttempt() {
    return runs.getLast().attempt;
  }

  /** Whether any peer has acknowledged or started it. */
  boolean seenToExist() {
    return id != null;
  }

  /** False if every send so far was refused. */
  public boolean mayBeStored() {
    return sendsNotRefused > 0;
  }

  boolean inEveryFeed() {
    return inFeed && (inJobFeed || !TaskCheck.FOLLOWED_JOB.equals(request.job()));
  }

  /** Whether its sender has reason to expect a result. */
  public boolean expected() {
    return mayBeStored() && (seenToExist() || !(laneIsGone || shutOut));
  }

  /** Whether its job was cancelled before it came, so that its sender has given up. */
  public boolean shutOut() {
    return shutOut && !seenToExist();
  }

  /** Whether its sender has a final answer. */
  public boolean answered() {
    return id() != null || shutOut();
  }

  /** Whether no result is still to be seen. */
  public boolean over() {
    return outcome != null || shutOut();
  }

  @Override
  public String toString() {
    return key() + " (" + id + " in " + request.lane() + ", runs " + runs + ")";
  }

  /** One start, by the worker's own record. */
  static final class Run {
    final TaskStory story;
    final int attempt;
    final String lane;
    final int slots;
    final boolean maySuspend;
    final long startMicros;
    final Odometer progress;

    /** The same at full speed throughout, as a command that waits for a clock makes it. */
    final Odometer unslowed;

    /** The incarnation that started it, or that last heard that it has adopted it. */
    PeerId peer;

    boolean adopted;

    long endMicros = -1;

    /** It was told to end before it had ended by itself. */
    boolean stopped;

    /** While it ran, an operator's task wait allowed its peer to end it. */
    boolean underTaskWait;

    /** It was repeated, and only an eviction can excuse that. */
    boolean takenForEvicted;

    Run(TaskStory story, PeerId peer, int attempt, TaskRequest request, long startMicros) {
      this.story = story;
      this.peer = peer;
      this.attempt = attempt;
      this.lane = request.lane();
      this.slots = request.slotsOrDefault();
      this.maySuspend = request.maySuspend();
      this.startMicros = startMicros;
      this.progress = new Odometer(startMicros);
      this.unslowed = new Odometer(startMicros);
    }

    void setSuspended(long nowMicros, boolean suspended) {
      progress.setPaused(nowMicros, suspended);
      unslowed.setPaused(nowMicros, suspended);
    }

    /** What its time limit and its charge count: all but the time suspended, or kept from a CPU. */
    long limitedMicros() {
      List<String> command = story.request().command();
      boolean waits = command != null && !command.getFirst().equals("compute");
      return waits ? Math.round(unslowed.ranMicrosAt(endMicros)) : ranMicros();
    }

    /** Itself, and the further members of its attempt. */
    Stream<Run> withMembers() {
      return Stream.concat(
          Stream.of(this), story.members.stream().filter(run -> run.attempt == attempt));
    }

    boolean suspended() {
      return progress.paused();
    }

    /** Its time at full speed, once it has ended. */
    long ranMicros() {
      return Math.round(progress.ranMicrosAt(endMicros));
    }

    long slotMs() {
      return Math.ceilDiv(limitedMicros() * slots, 1000)
          * withMembers().mapToInt(run -> run.slots).sum()
          / slots;
    }

    @Override
    public String toString() {
      return "#" + attempt + " on " + peer + " at " + startMicros / 1e6;
    }
  }
}
