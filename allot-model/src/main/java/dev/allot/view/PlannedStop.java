package dev.allot.view;

import dev.allot.api.Since;
import org.jspecify.annotations.Nullable;

/**
 * A member's request for leave to stop, and how far it has come. It is part of the view, so it
 * outlasts whoever asked for it and whoever granted it.
 *
 * @param epoch the one in which it was made or called off, or else in which the member was admitted
 * @param sinceMs the pool's date when it reached its stage, or came back from a stop; else 0
 * @param leavesRuns true once the member has said that its next process will ask for its runs
 */
public record PlannedStop(
    Stage stage,
    long epoch,
    long sinceMs,
    @Nullable Terms terms,
    @Since(7) @Nullable Boolean leavesRuns) {
  /** A peer that is back must stay up for this long, or the change may be what ended it. */
  public static final long TRIAL_MS = 60_000;

  /** From this level a request outlasts a removal for silence. Older decrees are still replayed. */
  static final int KEPT_FROM_LEVEL = 6;

  /**
   * The stages from {@link #QUEUED} on follow in this order. Only a grant can be taken back, to
   * {@link #READY}.
   */
  public enum Stage {
    NONE,
    /** It failed soon after it was back, and counts as out until it has stayed up. */
    FAILING,
    /** It works as usual until its turn. */
    QUEUED,
    /** It has its turn, and starts no tasks. */
    FINISHING,
    /** Its tasks are over, and it waits until the pool can spare it. */
    READY,
    /** It hands over its duties, and exits. */
    GRANTED
  }

  /** What follows the exit. */
  public enum Kind {
    /** Its service manager starts it again. */
    RESTART,
    /** It stays down until somebody starts it. */
    STOP,
    /** The same, for all members at once. They keep their votes and shards, as in a power cut. */
    POOL
  }

  /**
   * What the operator asked for.
   *
   * @param percent how much of the pool may be out of service at once
   * @param taskWaitMs for how long of its turn it waits for its tasks; null for no limit
   */
  public record Terms(Kind kind, int percent, @Nullable Long taskWaitMs) {}

  private PlannedStop(Stage stage, long epoch, long sinceMs, @Nullable Terms terms) {
    this(stage, epoch, sinceMs, terms, null);
  }

  public PlannedStop leavingRuns(@Nullable Boolean said) {
    return new PlannedStop(stage, epoch, sinceMs, terms, said);
  }

  public static PlannedStop none(long epoch) {
    return new PlannedStop(Stage.NONE, epoch, 0, null);
  }

  public static PlannedStop back(long epoch, long wallMs) {
    return new PlannedStop(Stage.NONE, epoch, wallMs, null);
  }

  /** No operator can give its terms, so any request or cancel replaces it. */
  public PlannedStop failedIn(long newEpoch) {
    return new PlannedStop(Stage.FAILING, newEpoch, sinceMs, new Terms(Kind.RESTART, 0, null));
  }

  public boolean failing() {
    return stage == Stage.FAILING;
  }

  public boolean justBackAt(long wallMs) {
    return stage == Stage.NONE && sinceMs != 0 && wallMs - sinceMs < TRIAL_MS;
  }

  public PlannedStop at(Stage next, long wallMs) {
    return new PlannedStop(next, epoch, wallMs, terms, leavesRuns);
  }

  /** A request from before this epoch no longer applies. */
  public PlannedStop calledOffIn(long newEpoch) {
    return new PlannedStop(Stage.NONE, newEpoch, requested() ? 0 : sinceMs, null);
  }

  /** When it came back from a stop that was asked for, or null. */
  public @Nullable Long backAtMs() {
    return requested() || sinceMs == 0 ? null : sinceMs;
  }

  /** Whether a request on these terms has anything to change. */
  public boolean changesWith(Terms asked) {
    if (terms == null || !granted()) {
      return !asked.equals(terms) && (asked.kind() == Kind.POOL || !is(Kind.POOL));
    }
    return !poolStopped()
        && asked.taskWaitMs() != null
        && !asked.taskWaitMs().equals(terms.taskWaitMs());
  }

  /** A turn is kept. A peer with a grant may exit at any moment, so only its wait can change. */
  public PlannedStop under(Terms asked, long newEpoch, long wallMs) {
    if (terms != null && granted()) {
      return new PlannedStop(
          stage,
          newEpoch,
          sinceMs,
          new Terms(terms.kind(), terms.percent(), asked.taskWaitMs()),
          leavesRuns);
    }
    Stage next = asked.kind() == Kind.POOL || hasTurn() ? Stage.FINISHING : Stage.QUEUED;
    return new PlannedStop(next, newEpoch, wallMs, asked);
  }

  public boolean requested() {
    return stage != Stage.NONE;
  }

  public boolean hasTurn() {
    return stage.compareTo(Stage.FINISHING) >= 0;
  }

  public boolean granted() {
    return stage == Stage.GRANTED;
  }

  public boolean is(Kind kind) {
    return terms != null && terms.kind() == kind;
  }

  /** Whether the whole pool has agreed to stop. Its members then agree on nothing more. */
  public boolean poolStopped() {
    return granted() && is(Kind.POOL);
  }
}
