package dev.allot.membership.detector;

import dev.allot.membership.local.Self;
import dev.allot.membership.message.Petition;
import dev.allot.membership.message.Petition.Accusation;
import dev.allot.membership.message.Petition.Evidence;
import dev.allot.membership.message.Petition.Presence;
import dev.allot.view.Member.State;
import java.util.function.Consumer;

/** Decides when a watched member's silence has lasted too long, and reports it. */
final class Accuser {
  static final long NEED_LIFE_MS = 10_000;

  private static final long HAIL_AFTER_MS = 750;
  private static final long ACCUSE_AFTER_MS = 1750;

  private static final long ACCUSE_AGAIN_MS = 450;

  /** A needed member's answer counts as this much later, so it is accused after four ticks. */
  private static final long NEEDED_HEAD_START_MS = 800;

  /** Hundreds may see one refusal, and each report can cost a new link, so most wait this long. */
  private static final long BYSTANDER_WAIT_MS = 300;

  /** A needed member whose answer is this late has its process probed. */
  private static final long PROBE_AFTER_MS = 450;

  /**
   * A probe waits for no backlog of the protocol, so it is given this long and only a small part of
   * the patience that the backlog has earned.
   */
  private static final long PROBE_WAIT_MS = 450;

  private static final int PROBE_SHARE_OF_PATIENCE = 4;

  private final Self self;
  private final LocalHealth health;
  private final Consumer<Petition> submit;

  Accuser(Self self, LocalHealth health, Consumer<Petition> submit) {
    this.self = self;
    this.health = health;
    this.submit = submit;
  }

  void inspectNeighbour(WatchedLink link) {
    inspect(link, Math.max(beatOverdueMs(link), answerOverdueMs(link)));
  }

  /** A stranger sends no beats of its own, so only its answers can be late. */
  void inspectStranger(WatchedLink link) {
    inspect(link, link.everConfirmed() ? answerOverdueMs(link) : beatOverdueMs(link));
  }

  long beatOverdueMs(WatchedLink link) {
    return lateMs(link.dueAtMs());
  }

  private long answerOverdueMs(WatchedLink link) {
    boolean awaited = link.owesAnswer() && link.everConfirmed();
    if (!awaited) {
      return 0;
    }
    return Math.max(lateMs(link.answerDueAtMs()) + NEEDED_HEAD_START_MS, probeOverdueMs(link));
  }

  /** Patience is for the slow. A process that does not even shake hands has stopped. */
  private long probeOverdueMs(WatchedLink link) {
    if (!link.owesProbe()) {
      return 0;
    }
    long waitedMs = self.nowMs() - Math.max(link.probedAtMs(), health.awakeSinceMs());
    return ACCUSE_AFTER_MS
        + waitedMs
        - PROBE_WAIT_MS
        - health.patienceMs() / PROBE_SHARE_OF_PATIENCE;
  }

  private long lateMs(long dueAtMs) {
    return self.nowMs() - Math.max(dueAtMs, health.awakeSinceMs()) - health.patienceMs();
  }

  private void inspect(WatchedLink link, long overdueMs) {
    long nowMs = self.nowMs();
    boolean needed = link.neededSince(nowMs - NEED_LIFE_MS) && link.owesAnswer();
    if (needed && link.probeDue(nowMs - PROBE_AFTER_MS)) {
      link.probeBegan(nowMs);
      self.probe(link.member(), _ -> link.probeEnded());
    }
    if (link.refused() && nowMs - link.refusedAtMs() >= BYSTANDER_WAIT_MS) {
      accuse(link, Evidence.REFUSED);
    } else if (overdueMs < ACCUSE_AFTER_MS) {
      // This also finds a proposer that works, so that the accusation will lose no time.
      if (overdueMs >= (needed ? NEEDED_HEAD_START_MS + Heartbeats.TICK_MS / 2 : HAIL_AFTER_MS)) {
        submit.accept(new Presence(self.id()));
      }
    } else if (needed) {
      accuse(link, Evidence.NEEDED);
    } else if (!link.accusedSince(nowMs - ACCUSE_AGAIN_MS)) {
      accuse(link, Evidence.SILENT);
    }
  }

  void accuse(WatchedLink link, Evidence evidence) {
    if (!self.is(State.SUSPECT)) {
      link.accusedAt(self.nowMs());
      submit.accept(new Accusation(self.id(), link.member().id(), self.epoch(), evidence));
    }
  }
}
