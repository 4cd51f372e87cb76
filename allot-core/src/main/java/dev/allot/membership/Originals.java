package dev.allot.membership;

import dev.allot.env.PeerId;
import dev.allot.view.Member;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells a data folder that has moved to another address from a copy of one whose member still runs.
 * Two peers on copies of one folder would otherwise replace each other without end.
 *
 * <p>While a majority runs, its views say who is gone. Without one no view can, so a restarted
 * voter that proposes goes by who answers its ballots.
 */
final class Originals {
  /** How long a member may leave ballots unanswered before it is taken for gone. */
  private static final long PATIENCE_MS = 3000;

  /** Silence counts only while ballots go out, and so not across a pause of this peer. */
  private static final int LEAST_BALLOTS = 3;

  private final Self self;
  private final Strain strain;
  private final Map<PeerId, Moment> answered = new HashMap<>();
  private @Nullable Moment firstAsked;
  private int ballots;

  private record Moment(long atMs, int ballots) {}

  Originals(Self self, Strain strain) {
    this.self = self;
    this.strain = strain;
  }

  /** A quorum has promised, so every voter was asked. */
  void asked() {
    if (firstAsked == null) {
      firstAsked = now();
    }
    ballots++;
  }

  /** Even an answer that comes too late for its ballot is a sign of life. */
  void heardFrom(PeerId voter) {
    if (self.hasView() && self.view().trusts(voter)) {
      answered.put(voter, now());
    }
  }

  void viewChanged() {
    answered.clear();
    firstAsked = null;
  }

  /** Whether the applicant would replace a member at another address that may still run. */
  boolean mayBeCopy(Member applicant, Draft draft) {
    return self.view().roster().incumbents(applicant).stream()
        .filter(incumbent -> !incumbent.address().equals(applicant.address()))
        .anyMatch(incumbent -> draft.trusts(incumbent.id()) && mayRun(incumbent.id()));
  }

  private boolean mayRun(PeerId member) {
    if (self.admitted()) {
      return true;
    }
    // If nobody answers, the whole pool has restarted, and there is nothing to wait for.
    long running = answered.values().stream().filter(this::recent).count();
    return firstAsked != null
        && running > 0
        && (running >= Seats.majority(self.view().voters().size())
            || recent(answered.getOrDefault(member, firstAsked)));
  }

  private boolean recent(Moment then) {
    return self.nowMs() - then.atMs() < PATIENCE_MS + strain.allowanceMs()
        || ballots - then.ballots() < LEAST_BALLOTS;
  }

  private Moment now() {
    return new Moment(self.nowMs(), ballots);
  }
}
