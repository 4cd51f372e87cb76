package dev.allot.exec.run;

import dev.allot.env.Runner;
import dev.allot.exec.cell.Spawn;
import dev.allot.exec.host.LeaseTimer;
import dev.allot.exec.keep.KeptRun;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells a command's own time from its peer's, which may be stopped or starved at any moment. */
final class RunTimes {
  /** A look that is later than this shows that the peer stood still. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A cell tells of a launch within this time. */
  private static final long TOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(55);

  private final LeaseTimer lease;
  private final Wait blocked = new Wait();
  private final Wait frozen = new Wait();
  private long askedAtNanos = System.nanoTime();
  private long goAtNanos = askedAtNanos;

  /** Until its launch is known, this is when that was last seen to be still ahead. */
  private long beganAtNanos;

  private long sentAtNanos;
  private long endedAtNanos;
  private long lookedAtNanos;

  /** The start and end of the peer's last absence. */
  private long leftAtNanos;

  private long backAtNanos;
  private boolean began;
  private boolean launched;
  private boolean inLine;
  private long lineNanos;
  private long inLineSinceNanos;
  private Runner.@Nullable Launching launching;
  private long lapsedNanos;
  private long fetchNanos;
  private long unseenNanos;

  /** For how long the files that are now moving have stood still, through no fault of the task. */
  private long filesStalledNanos;

  /** It is 0 while no files move. */
  private long filesSeenAtNanos;

  private long vacatedAtNanos;
  private boolean storing;
  private boolean suspended;
  private long suspendedAtNanos;

  RunTimes(LeaseTimer lease) {
    this.lease = lease;
  }

  /**
   * Call it every few milliseconds while files move.
   *
   * @param storeSilent whether the file store keeps this peer waiting
   */
  synchronized void lookAtFiles(boolean storeSilent) {
    long now = System.nanoTime();
    // The worker's clock leaves the rest out already.
    if (filesSeenAtNanos != 0 && !suspended && vacatedAtNanos == 0) {
      long sinceNanos = now - filesSeenAtNanos - lease.lapsedNanosSince(filesSeenAtNanos);
      filesStalledNanos += storeSilent || sinceNanos > LATE_NANOS ? Math.max(0, sinceNanos) : 0;
    }
    filesSeenAtNanos = now;
  }

  /** Returns for how long they stood still, which then counts as held up. */
  private long endMove() {
    lookAtFiles(false);
    long stalledNanos = filesStalledNanos;
    if (stalledNanos > 0) {
      blocked.add(stalledNanos, filesSeenAtNanos);
    }
    filesStalledNanos = 0;
    filesSeenAtNanos = 0;
    return stalledNanos;
  }

  /** Its time so far went into fetching its files. That is charged, but outside its time limit. */
  synchronized void fetched() {
    skipSuspension();
    long stalledNanos = endMove();
    long now = System.nanoTime();
    fetchNanos += Math.max(0, now - askedAtNanos - stalledNanos);
    askedAtNanos = now;
  }

  /** So is the time from its end until its files are stored, but for its peer's absence. */
  synchronized void beginStoring() {
    // A task that had nothing to fetch was last seen before its command.
    filesSeenAtNanos = 0;
    storing = endedAtNanos != 0;
    unseenNanos = Math.clamp(backAtNanos - endedAtNanos, 0, backAtNanos - leftAtNanos);
    if (storing && unseenNanos > 0) {
      blocked.add(unseenNanos, backAtNanos);
    }
  }

  synchronized long movingFilesMs() {
    long nanos = fetchNanos + (storing ? System.nanoTime() - endedAtNanos - unseenNanos : 0);
    return Math.ceilDiv(nanos, 1_000_000);
  }

  synchronized void ask() {
    fetchNanos = 0;
    filesStalledNanos = 0;
    filesSeenAtNanos = 0;
    blocked.earlierNanos = 0;
    askedAtNanos = System.nanoTime();
    goAtNanos = askedAtNanos;
    lineNanos = 0;
    inLineSinceNanos = askedAtNanos;
  }

  synchronized void setInLine(boolean next) {
    long now = System.nanoTime();
    lineNanos += inLine ? now - inLineSinceNanos : 0;
    inLineSinceNanos = now;
    inLine = next;
  }

  synchronized Runner.Launching launching() {
    return launching != null ? launching : launchingSoFar(launched);
  }

  synchronized void endLaunch() {
    launching = launchingSoFar(true);
  }

  private Runner.Launching launchingSoFar(boolean over) {
    skipSuspension();
    setInLine(inLine);
    long now = System.nanoTime();
    long untilNanos = launched ? beganAtNanos : now;
    if (began && !launched) {
      untilNanos = sentAtNanos + (suspended ? 0 : Math.max(0, now - TOLD_NANOS - sentAtNanos));
    }
    return new Runner.Launching(
        TimeUnit.NANOSECONDS.toMicros(lineNanos),
        TimeUnit.NANOSECONDS.toMicros(Math.max(0, untilNanos - askedAtNanos - lineNanos)),
        over);
  }

  synchronized void setSuspended(boolean next) {
    skipSuspension();
    suspended = next;
  }

  /** The worker's clock leaves a suspension out already, so it is no part of the wait to begin. */
  private void skipSuspension() {
    long now = System.nanoTime();
    askedAtNanos += suspended && !began ? now - suspendedAtNanos : 0;
    suspendedAtNanos = now;
  }

  synchronized void begin() {
    skipSuspension();
    began = true;
    beganAtNanos = System.nanoTime();
    sentAtNanos = beganAtNanos;
    lookedAtNanos = beganAtNanos;
  }

  synchronized long goAtNanos() {
    return goAtNanos;
  }

  synchronized long beganAtNanos() {
    return beganAtNanos;
  }

  /** In place of all the above, for a command that an earlier process launched. */
  synchronized void resume(KeptRun.Parts parts, KeptRun.Gauges gauges) {
    began = true;
    launched = true;
    launching = new Runner.Launching(0, 0, true);
    goAtNanos = parts.goAtNanos();
    beganAtNanos = parts.beganAtNanos();
    askedAtNanos = beganAtNanos;
    sentAtNanos = beganAtNanos;
    lookedAtNanos = System.nanoTime();
    fetchNanos = TimeUnit.MILLISECONDS.toNanos(gauges.heldBackMs());
    blocked.earlierNanos = TimeUnit.MICROSECONDS.toNanos(gauges.heldUpMicros());
  }

  /**
   * Moves its beginning on to its launch, of which the cell tells a little late.
   *
   * @param launch null if the cell had not told of it by {@code asOfNanos}
   * @param leftFrozen whether the peer had left it frozen until then, which holds nothing up
   */
  synchronized void followLaunch(
      Spawn.@Nullable Launch launch, long asOfNanos, boolean leftFrozen) {
    if (launch == null) {
      askedAtNanos += leftFrozen ? asOfNanos - beganAtNanos : 0;
      beganAtNanos = asOfNanos;
    } else if (!launched) {
      launched = true;
      // The two clocks are one, unless a library shifts the peer's.
      long latestNanos = System.nanoTime() - launch.ageNanos();
      beganAtNanos = Math.max(sentAtNanos, Math.min(launch.atNanos(), latestNanos));
    }
  }

  /**
   * @param waitNanos how long the peer meant to be away
   * @param leftFrozen whether the peer had left it frozen, so that it lost nothing by an absence
   * @param stalledNanos for how long the peer's disk has held up its output
   */
  synchronized void look(long waitNanos, boolean leftFrozen, long stalledNanos) {
    long now = System.nanoTime();
    // The worker's clock leaves a lapse of the lease out already.
    long lapseNanos = leftFrozen ? 0 : lease.lapsedNanosSince(lookedAtNanos);
    lapsedNanos += lapseNanos;
    long untilNanos = now - lapseNanos;
    if (!leftFrozen && untilNanos - lookedAtNanos - waitNanos > LATE_NANOS) {
      blocked.beginAbsence(untilNanos);
      frozen.beginAbsence(untilNanos);
      leftAtNanos = lookedAtNanos;
      backAtNanos = untilNanos;
    } else if (!leftFrozen && stalledNanos > 0) {
      blocked.add(Math.min(stalledNanos, untilNanos - lookedAtNanos), now);
    }
    lookedAtNanos = now;
  }

  /** Counts the peer's last absence as held up, from that long after the command's start. */
  synchronized void blockedAfter(long lifeNanos) {
    blocked.since(beganAtNanos + lifeNanos);
  }

  /** Counts the peer's last absence as held up and frozen, from that moment on. */
  synchronized void frozenSince(long atNanos) {
    blocked.since(atNanos);
    frozen.since(atNanos);
  }

  /** For how long only a lapse of the lease has held it still. */
  synchronized long lapsedNanos() {
    return lapsedNanos + lease.lapsedNanosSince(lookedAtNanos);
  }

  synchronized long heldUpAgoMicros() {
    return agoMicros(blocked.middleNanos);
  }

  synchronized long frozenMicros() {
    return TimeUnit.NANOSECONDS.toMicros(frozen.nanos());
  }

  /**
   * Returns when it ended.
   *
   * @param lifeNanos as the cell timed it. A duration, since a library may shift the peer's clock.
   */
  synchronized long end(long lifeNanos) {
    beganAtNanos += Math.min(0, System.nanoTime() - beganAtNanos - lifeNanos);
    endedAtNanos = beganAtNanos + lifeNanos;
    return endedAtNanos;
  }

  synchronized void vacate() {
    vacatedAtNanos = System.nanoTime();
  }

  /** It ends no sooner than this, though it may have given up its room before. */
  synchronized void endStoring() {
    unseenNanos += endMove();
    vacatedAtNanos = 0;
  }

  synchronized long heldUpMicros() {
    skipSuspension();
    long untilNanos = began ? beganAtNanos : System.nanoTime();
    return TimeUnit.NANOSECONDS.toMicros(Math.max(0, untilNanos - askedAtNanos) + blocked.nanos());
  }

  synchronized long spanMicros() {
    long untilNanos = storing || endedAtNanos == 0 ? System.nanoTime() : endedAtNanos;
    return TimeUnit.NANOSECONDS.toMicros(untilNanos - goAtNanos);
  }

  /** 0 if its end was not seen. */
  synchronized long endedAgoMicros() {
    return agoMicros(storing ? vacatedAtNanos : endedAtNanos);
  }

  private static long agoMicros(long atNanos) {
    return atNanos == 0 ? 0 : TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - atNanos);
  }

  /** Sums the command's waits: the last parts of the peer's absences, and stalls of its disk. */
  private final class Wait {
    private long earlierNanos;
    private long sinceNanos;
    private long middleNanos;

    void beginAbsence(long endNanos) {
      earlierNanos = nanos();
      sinceNanos = endNanos;
    }

    void add(long nanos, long endNanos) {
      earlierNanos += nanos;
      middleNanos = endNanos - nanos / 2;
    }

    void since(long atNanos) {
      sinceNanos = leftAtNanos + Math.clamp(atNanos - leftAtNanos, 0, sinceNanos - leftAtNanos);
      if (sinceNanos != backAtNanos) {
        middleNanos = sinceNanos + (backAtNanos - sinceNanos) / 2;
      }
    }

    long nanos() {
      boolean endedFirst = endedAtNanos != 0 && endedAtNanos - backAtNanos < 0;
      return earlierNanos + Math.max(0, (endedFirst ? endedAtNanos : backAtNanos) - sinceNanos);
    }
  }
}
