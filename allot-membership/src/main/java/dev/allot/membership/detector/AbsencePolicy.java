package dev.allot.membership.detector;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.Petition.Attendance;
import dev.allot.membership.rules.Quorums;
import dev.allot.membership.rules.ViewDraft;
import dev.allot.view.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * A voter's opinion on which workers should become suspects: those that all their watchers miss,
 * and that visit no other.
 */
public final class AbsencePolicy {
  private static final long REPORT_LIFE_MS = 2500;

  /** Longer than the gap between two reports, so that a new proposer first hears of visits. */
  private static final long CONFIRM_MS = 700;

  private record Report(Attendance whole, Set<PeerId> missing, Set<PeerId> refused) {}

  private final Self self;
  private final RemovalPolicy removalPolicy;
  private final Expiring<PeerId, Report> reports;
  private Map<PeerId, Long> absentSinceMs = Map.of();

  public AbsencePolicy(Self self, RemovalPolicy removalPolicy) {
    this.self = self;
    this.removalPolicy = removalPolicy;
    reports = new Expiring<>(self, 2 * Quorums.MAX);
  }

  public void hear(Attendance word) {
    Report report = new Report(word, Set.copyOf(word.missing()), Set.copyOf(word.refused()));
    reports.put(word.watcher(), report, REPORT_LIFE_MS);
  }

  public List<Attendance> standing() {
    return reports.values().stream().map(Report::whole).toList();
  }

  public void suspect(ViewDraft draft) {
    Set<PeerId> missed = new LinkedHashSet<>();
    Set<PeerId> visiting = new HashSet<>();
    for (Attendance word : standing()) {
      missed.addAll(word.missing());
      visiting.addAll(word.visiting());
    }
    missed.removeIf(worker -> visiting.contains(worker) || !draft.trusts(worker));
    Map<PeerId, Long> before = absentSinceMs;
    absentSinceMs = new HashMap<>();
    for (PeerId worker : missed) {
      List<Member> watchers = self.view().watchers().answerableFor(worker);
      if (allList(watchers, worker, Report::missing)) {
        long sinceMs = before.getOrDefault(worker, self.nowMs());
        absentSinceMs.put(worker, sinceMs);
        if (self.nowMs() - sinceMs >= CONFIRM_MS || allList(watchers, worker, Report::refused)) {
          draft.mark(worker, Member.State.SUSPECT);
        }
      }
    }
  }

  private boolean allList(
      List<Member> watchers, PeerId worker, Function<Report, Set<PeerId>> list) {
    for (Member watcher : watchers) {
      Report report = reports.get(watcher.id());
      if (report == null
          || report.whole().epoch() < removalPolicy.restoredIn(worker)
          || !list.apply(report).contains(worker)) {
        return false;
      }
    }
    return !watchers.isEmpty();
  }
}
