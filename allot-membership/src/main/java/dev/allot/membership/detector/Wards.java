package dev.allot.membership.detector;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.Alarm;
import dev.allot.membership.MembershipMessage.CheckIn;
import dev.allot.membership.MembershipMessage.CheckedIn;
import dev.allot.membership.Petition;
import dev.allot.membership.Petition.Attendance;
import dev.allot.membership.Self;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.Watchers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The workers that this voter watches: those that the view makes it answer for, and those that
 * visit it because they do not hear their own watchers. It says nothing while all is as usual.
 */
public final class Wards {
  private static final long MISSING_AFTER_MS = 1000;
  private static final long REPORT_EVERY_MS = 500;

  /** Lets the refusals of one mass failure share a report. */
  private static final long GATHER_MS = 20;

  private final Self self;
  private final LocalHealth health;
  private final VoterLiveness liveness;
  private final Consumer<Petition> submit;
  private final Alarm nextReport;
  private final Map<PeerId, Ward> wards = new LinkedHashMap<>();
  private Watchers watchers = new Watchers(List.of());
  private boolean reportStands;

  private static final class Ward {
    boolean answeredFor;
    boolean refused;
    boolean follows;
    long dueAtMs;
  }

  public Wards(Self self, LocalHealth health, VoterLiveness liveness, Consumer<Petition> submit) {
    this.self = self;
    this.health = health;
    this.liveness = liveness;
    this.submit = submit;
    nextReport = new Alarm(self, this::report);
  }

  /** The steps are those that led to the view, if they are known. */
  public void membersChanged(List<Decree> steps) {
    if (self.workerOnly() || (!self.seated() && wards.isEmpty())) {
      return;
    }
    boolean reshuffled = steps.isEmpty() || !watchers.equals(self.view().watchers());
    watchers = self.view().watchers();
    if (reshuffled) {
      wards.keySet().removeIf(id -> self.view().member(id) == null);
      self.view().members().forEach(this::place);
      return;
    }
    for (Decree step : steps) {
      step.members().forEach(this::place);
      step.removed().forEach(wards::remove);
    }
  }

  private void place(Member member) {
    if (!member.workerOnly()) {
      return;
    }
    boolean own =
        watchers.answerableFor(member.id()).stream()
            .anyMatch(voter -> voter.id().equals(self.id()));
    Ward ward = own ? wards.computeIfAbsent(member.id(), _ -> newWard()) : wards.get(member.id());
    if (ward != null) {
      ward.answeredFor = own;
    }
  }

  private Ward newWard() {
    Ward ward = new Ward();
    ward.dueAtMs = self.nowMs() + Heartbeats.NEW_LINK_GRACE_MS;
    nextReport.setWithinMs(REPORT_EVERY_MS);
    return ward;
  }

  public void receive(PeerId from, CheckIn checkIn) {
    if (checkIn.hears() && self.view().member(from) != null) {
      if (!wards.containsKey(from)) {
        nextReport.setWithinMs(GATHER_MS);
      }
      Ward ward = wards.computeIfAbsent(from, _ -> newWard());
      ward.dueAtMs = self.nowMs() + checkIn.nextInMs();
      ward.refused = false;
      ward.follows = checkIn.follows();
    }
    long majorityAgeMs = self.nowMs() - liveness.majorityAtMs();
    self.send(
        checkIn.replyTo(),
        from,
        new CheckedIn(self.epoch(), checkIn.sentAtMs(), majorityAgeMs, self.address()));
  }

  public List<Member> followers() {
    return wards.entrySet().stream()
        .filter(ward -> ward.getValue().follows)
        .map(ward -> self.view().member(ward.getKey()))
        .filter(java.util.Objects::nonNull)
        .toList();
  }

  public void refused(Address address) {
    for (Member member : self.view().roster().at(address)) {
      Ward ward = wards.get(member.id());
      if (ward != null && !ward.refused) {
        ward.refused = true;
        nextReport.setWithinMs(GATHER_MS);
      }
    }
  }

  private boolean missing(Ward ward) {
    long lateMs = self.nowMs() - Math.max(ward.dueAtMs, health.awakeSinceMs());
    return ward.refused || lateMs > MISSING_AFTER_MS + health.patienceMs();
  }

  private void report() {
    wards.values().removeIf(ward -> !ward.answeredFor && missing(ward));
    List<PeerId> missing = new ArrayList<>();
    List<PeerId> refused = new ArrayList<>();
    List<PeerId> visiting = new ArrayList<>();
    wards.forEach(
        (id, ward) -> {
          if (!ward.answeredFor) {
            visiting.add(id);
          } else if (missing(ward) && self.view().trusts(id)) {
            missing.add(id);
            if (ward.refused) {
              refused.add(id);
            }
          }
        });
    boolean unusual = !missing.isEmpty() || !visiting.isEmpty();
    if (unusual || reportStands) {
      submit.accept(new Attendance(self.id(), self.epoch(), missing, refused, visiting));
    }
    reportStands = unusual;
    if (!wards.isEmpty()) {
      nextReport.setInMs(REPORT_EVERY_MS);
    }
  }
}
