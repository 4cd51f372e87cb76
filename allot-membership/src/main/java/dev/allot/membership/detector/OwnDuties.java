package dev.allot.membership.detector;

import static dev.allot.membership.detector.Sluggishness.UNKNOWN;

import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.Delays;
import dev.allot.membership.message.Petition;
import dev.allot.view.Member;
import dev.allot.view.Relief;
import dev.allot.view.Relief.Cause;
import dev.allot.view.ReliefChange;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardTable;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has this stable peer relieved of its duties while it is steadily slower than its neighbours. An
 * idle peer can seem well, so it then takes one shard at a time, and is judged under each load. See
 * journal/slow-stable-peers.md.
 */
public final class OwnDuties {
  private static final int TICKS_A_SECOND = (int) (1000 / Heartbeats.TICK_MS);
  private static final int TIMES_USUAL = 3;

  /** Sound peers on a busy host differ by less, and the others gain little by sparing them. */
  private static final long MARGIN_MS = 20;

  /** If all slow down together, the neighbours have said so by then. */
  private static final long CONFIRM_MS = 2_000;

  /** A thread that waits this long for a core in each second is on a crowded machine. */
  private static final long CROWDED_MS = 100;

  private static final long FIRST_WAIT_MS = 10_000;
  private static final int MOST_DOUBLINGS = 6;

  /** Long enough for {@link DelayMeter} to show what the last shard did. */
  private static final long STEP_MS = 5_000;

  /** A silence this soon after a probation is blamed on the duties that came back. */
  private static final long SILENT_AGAIN_WITHIN_MS = 30_000;

  private static final long FORGIVEN_AFTER_MS = 600_000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Self self;
  private final DelayMeter meter;
  private final Sluggishness sluggishness;
  private final Heartbeats heartbeats;
  private final Consumer<Petition> submit;
  private long ticks;
  private boolean wasSluggish;
  private boolean wasOnProbation;
  private boolean wasPassedOver;
  private long probationEndedAtMs = NEVER;
  private boolean silentAgain;
  private long quickAtMs;
  private long wellSinceMs;
  private long restoredAtMs = NEVER;
  private int relapses;
  private @Nullable Relief seen;

  public OwnDuties(
      Self self,
      DelayMeter meter,
      Sluggishness sluggishness,
      Heartbeats heartbeats,
      Consumer<Petition> submit) {
    this.self = self;
    this.meter = meter;
    this.sluggishness = sluggishness;
    this.heartbeats = heartbeats;
    this.submit = submit;
  }

  public void tick() {
    if (self.workerOnly()) {
      return;
    }
    boolean second = ++ticks % TICKS_A_SECOND == 0;
    sluggishness.judge(heartbeats.reportedRoundTripsMs());
    boolean news = sluggishness.slow() != wasSluggish;
    wasSluggish = sluggishness.slow();
    if (news) {
      self.log(
          wasSluggish
              ? "this peer's round trips take %d ms, far longer than its neighbours'; look at its network and CPU"
                  .formatted(sluggishness.ownMs())
              : "this peer answers as quickly as its neighbours again");
    }
    if (second) {
      meter.endSecond(self.view().shards().sets().stream().anyMatch(set -> set.seated(self.id())));
    }
    noteProbation();
    if (second || news) {
      judge();
    }
    if ((second || news)
        && (wasSluggish || (self.member().resting() && measuredCause(1) != null))) {
      giveUpSeats();
    }
  }

  /** The probation of a peer that is back from a stop follows no silence, and does not count. */
  private void noteProbation() {
    Member member = self.member();
    if (member.silent() && !wasOnProbation) {
      silentAgain = self.nowMs() - probationEndedAtMs < SILENT_AGAIN_WITHIN_MS || onTrial();
    } else if (!member.onProbation() && wasPassedOver) {
      probationEndedAtMs = self.nowMs();
    }
    wasOnProbation = member.onProbation();
    wasPassedOver = wasOnProbation && (wasPassedOver || member.silent());
    // A shard that held this peer up would do the same to the next.
    silentAgain = silentAgain && wasOnProbation && !meter.wasLateFromWork(CONFIRM_MS);
  }

  private boolean onTrial() {
    return seen != null && seen.shards() > 0;
  }

  private void judge() {
    long nowMs = self.nowMs();
    Relief relief = self.member().relief();
    if (!Objects.equals(relief, seen)) {
      follow(relief);
    }
    if (measuredCause(1) == null) {
      quickAtMs = nowMs;
    }
    Cause cause = nowMs - quickAtMs > CONFIRM_MS ? measuredCause(1) : null;
    if (cause == null) {
      cause = wasSluggish ? Cause.ROUND_TRIPS : silentAgain ? Cause.SILENCES : null;
    }
    // It counts as well only far below the limit, so that it does not come and go.
    if (cause != null || wasOnProbation || (!onTrial() && measuredCause(0.5) != null)) {
      wellSinceMs = nowMs;
    }
    if (cause != null && (onTrial() || (relief == null && roomForOneMore()))) {
      boolean relapse = onTrial() || nowMs - restoredAtMs < FORGIVEN_AFTER_MS;
      ask(new Relief(cause, 0, relapse ? relapses + 1 : 0));
    } else if (relief != null && quickAtMs == nowMs && nowMs - wellSinceMs >= waitMs(relief)) {
      int share = self.view().shards().count() / stable().size();
      ask(relief.shards() >= share ? null : relief.withOneMoreShard());
    }
  }

  private static long waitMs(Relief relief) {
    return relief.shards() > 0
        ? STEP_MS
        : FIRST_WAIT_MS << Math.min(relief.relapses(), MOST_DOUBLINGS);
  }

  private void follow(@Nullable Relief relief) {
    seen = relief;
    wellSinceMs = self.nowMs();
    if (relief == null) {
      restoredAtMs = self.nowMs();
      self.log("this peer has all its duties again");
    } else if (relief.shards() == 0) {
      relapses = relief.relapses();
      Delays own = meter.delays();
      self.log(
          "this peer gives up its duties until it has been well for %d s, as it %s (stalls %d ms, syncs %d ms)"
              .formatted(
                  waitMs(relief) / 1000,
                  relief.cause().symptom(),
                  own.stallMs(),
                  Math.max(0, own.syncMs())));
    }
  }

  private @Nullable Cause measuredCause(double partOfMargin) {
    if (!sluggishness.warm() || allShortOfCores()) {
      return null;
    }
    return exceeds(Delays::stallMs, partOfMargin)
        ? Cause.STALLS
        : exceeds(Delays::syncMs, partOfMargin) ? Cause.DISK : null;
  }

  /** The kernel then delays most those that have most to do, and no successor would fare better. */
  private boolean allShortOfCores() {
    return Math.min(meter.delays().coreWaitMs(), usualMs(Delays::coreWaitMs)) >= CROWDED_MS;
  }

  private boolean exceeds(ToLongFunction<Delays> ms, double partOfMargin) {
    long usualMs = usualMs(ms);
    return usualMs != UNKNOWN
        && ms.applyAsLong(meter.delays()) - usualMs
            > partOfMargin * ((TIMES_USUAL - 1) * usualMs + MARGIN_MS);
  }

  private long usualMs(ToLongFunction<Delays> ms) {
    long[] others =
        heartbeats
            .reportedDelays()
            .mapToLong(ms)
            .filter(each -> each != UNKNOWN)
            .sorted()
            .toArray();
    return others.length < 2 ? UNKNOWN : others[others.length / 2];
  }

  private boolean roomForOneMore() {
    return stable().stream().filter(Member::relieved).count() < Relief.mostOf(stable().size());
  }

  private void ask(@Nullable Relief wanted) {
    submit.accept(new Petition.Amend(new ReliefChange(self.id(), seen, wanted)));
  }

  /** That copies its shards, so it is only for a peer that commits would still wait for. */
  private void giveUpSeats() {
    ShardTable shards = self.view().shards();
    if (shards.sets().stream().anyMatch(this::holdsUp)
        && shards.sidelined().size() < ShardTable.mostSidelined(stable().size())
        && !shards.sidelined().contains(self.id())) {
      submit.accept(
          new Petition.Amend(
              new ShardAmendment.Sideline(0, shards.set(0).term(), self.id(), false)));
    }
  }

  private boolean holdsUp(ReplicaSet set) {
    return set.seated(self.id())
        && set.replicas().stream()
                .filter(id -> !id.equals(self.id()))
                .map(self.view()::member)
                .filter(peer -> peer == null || !peer.resting())
                .count()
            < ReplicaSet.COPIES;
  }

  private List<Member> stable() {
    return self.view().roster().stable();
  }
}
