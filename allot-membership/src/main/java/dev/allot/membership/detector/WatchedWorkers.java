package dev.allot.membership.detector;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.CheckIn;
import dev.allot.membership.message.MembershipMessage.CheckedIn;
import dev.allot.membership.message.MembershipMessage.Dismissed;
import dev.allot.membership.message.MembershipMessage.NewerView;
import dev.allot.membership.message.Petition;
import dev.allot.membership.message.Petition.Attendance;
import dev.allot.membership.spread.Briefings;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.Watchers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers that this voter watches: those that the view makes it answer for, and those that
 * visit it because they do not hear their own watchers. It says nothing while all is as usual.
 */
public final class WatchedWorkers {
  private static final long MISSING_AFTER_MS = 1000;
  private static final long REPORT_EVERY_MS = 500;

  /** Lets the refusals of one mass failure share a report. */
  private static final long GATHER_MS = 20;

  /** A new owner has shards to open, and must not spend its first milliseconds on sending news. */
  private static final int BRIEFINGS_PER_MS = 32;

  /** A view that changes the watchers is often a takeover, which must not wait for this. */
  private static final int PLACED_PER_MS = 256;

  /** Each call may open a link, and the workers may be silent only because this peer is swamped. */
  private static final int CALLS_PER_REPORT = 16;

  private static final long CALL_AGAIN_MS = 10_000;

  /** Their check-ins take about 5% of a core. See journal/fewer-packets.md. */
  private static final int MANY_WORKERS = 400;

  private final Self self;
  private final LocalHealth health;
  private final VoterLiveness liveness;
  private final Consumer<Petition> submit;
  private final Briefings briefings;
  private final Alarm nextReport;
  private final Alarm nextBriefings;
  private final Alarm nextPlaces;
  private final SequencedSet<PeerId> untold = new LinkedHashSet<>();
  private final Map<PeerId, WatchedWorker> watchedWorkers = new LinkedHashMap<>();
  private final Set<PeerId> orphans = new HashSet<>();
  private Watchers watchers = Watchers.of(List.of());
  private Iterator<Member> unplaced = Collections.emptyIterator();
  private boolean reportStands;

  private static final class WatchedWorker {
    boolean answeredFor;
    boolean refused;
    PeerId briefer = PeerId.ANY;
    long dueAtMs;
    long nextCallAtMs = Long.MIN_VALUE;
    long toldEpoch;
    @Nullable Address heardAt;
  }

  public WatchedWorkers(
      Self self,
      LocalHealth health,
      VoterLiveness liveness,
      Briefings briefings,
      Consumer<Petition> submit) {
    this.self = self;
    this.health = health;
    this.liveness = liveness;
    this.submit = submit;
    this.briefings = briefings;
    nextReport = new Alarm(self, this::report);
    nextBriefings = new Alarm(self, this::briefSome);
    nextPlaces = new Alarm(self, this::placeSome);
  }

  /** The steps are those that led to the view, if they are known. */
  public void membersChanged(List<Decree> steps) {
    if (self.workerOnly() || (!self.seated() && watchedWorkers.isEmpty())) {
      return;
    }
    boolean reshuffled = steps.isEmpty() || !watchers.equals(self.view().watchers());
    watchers = self.view().watchers();
    if (reshuffled) {
      watchedWorkers.keySet().removeIf(id -> self.view().member(id) == null);
      orphans.removeIf(id -> self.view().member(id) == null);
      unplaced = self.view().members().iterator();
      placeSome();
      return;
    }
    for (Decree step : steps) {
      step.members().forEach(this::place);
      step.removed().forEach(this::dismiss);
    }
  }

  private void placeSome() {
    for (int left = PLACED_PER_MS; left > 0 && unplaced.hasNext(); left--) {
      Member member = self.view().member(unplaced.next().id());
      if (member != null) {
        place(member);
      }
    }
    if (unplaced.hasNext()) {
      nextPlaces.setInMs(1);
    }
  }

  /** A worker that has drained exits as soon as it hears this. */
  private void dismiss(PeerId worker) {
    orphans.remove(worker);
    WatchedWorker entry = watchedWorkers.remove(worker);
    if (entry != null && entry.heardAt != null && !missing(entry)) {
      self.send(entry.heardAt, worker, new Dismissed(self.address(), false));
    }
  }

  private void place(Member member) {
    if (!member.workerOnly()) {
      return;
    }
    boolean own =
        watchers.answerableFor(member.id()).stream()
            .anyMatch(voter -> voter.id().equals(self.id()));
    WatchedWorker entry =
        own
            ? watchedWorkers.computeIfAbsent(member.id(), _ -> newEntry())
            : watchedWorkers.get(member.id());
    if (entry != null) {
      entry.answeredFor = own;
    }
    if (watchers.standInFor(member.id()).filter(self.member()::equals).isEmpty()) {
      orphans.remove(member.id());
    } else if (orphans.add(member.id())) {
      // Nobody else can tell it of its new home.
      self.send(member.address(), member.id(), new NewerView(self.epoch(), self.address()));
    }
  }

  private WatchedWorker newEntry() {
    WatchedWorker entry = new WatchedWorker();
    entry.dueAtMs = self.nowMs() + Heartbeats.NEW_LINK_GRACE_MS;
    nextReport.setWithinMs(REPORT_EVERY_MS);
    return entry;
  }

  public void receive(PeerId from, CheckIn checkIn) {
    if (checkIn.hears() && self.view().member(from) != null) {
      if (!watchedWorkers.containsKey(from)) {
        nextReport.setWithinMs(GATHER_MS);
      }
      WatchedWorker entry = watchedWorkers.computeIfAbsent(from, _ -> newEntry());
      entry.dueAtMs = self.nowMs() + checkIn.nextInMs();
      entry.refused = false;
      entry.briefer = checkIn.briefer();
      entry.toldEpoch = checkIn.epoch();
      entry.heardAt = checkIn.replyTo();
    }
    long majorityAgeMs = self.nowMs() - liveness.majorityAtMs();
    boolean crowded = watchedWorkers.size() > MANY_WORKERS;
    self.send(
        checkIn.replyTo(),
        from,
        new CheckedIn(
            briefings.epochFor(from),
            checkIn.sentAtMs(),
            majorityAgeMs,
            self.address(),
            crowded ? true : null));
  }

  /** Tells workers what concerns them, unless another watcher can be relied on to do so. */
  public void viewChanged(List<Decree> steps) {
    if (watchedWorkers.isEmpty()) {
      return;
    }
    Set<PeerId> others =
        watchers.voters().stream()
            .filter(voter -> voter.takesTasks() && !voter.id().equals(self.id()))
            .map(Member::id)
            .collect(Collectors.toSet());
    Stream<PeerId> concerned =
        steps.isEmpty() || briefings.concernsAllFrom(steps.getFirst().epoch())
            ? watchedWorkers.keySet().stream()
            : Stream.concat(
                    steps.stream().flatMap(step -> step.members().stream()),
                    self.view().roster().suspects().stream())
                .map(Member::id);
    concerned.forEach(
        id -> {
          WatchedWorker entry = watchedWorkers.get(id);
          if (entry != null
              && entry.heardAt != null
              && !others.contains(entry.briefer)
              && !missing(entry)
              && briefings.epochFor(id) > entry.toldEpoch) {
            untold.add(id);
          }
        });
    if (!untold.isEmpty()) {
      nextBriefings.setWithinMs(0);
    }
  }

  private void briefSome() {
    for (int left = BRIEFINGS_PER_MS; left > 0 && !untold.isEmpty(); left--) {
      Member worker = self.view().member(untold.removeFirst());
      WatchedWorker entry = worker == null ? null : watchedWorkers.get(worker.id());
      if (worker != null && entry != null && entry.toldEpoch < self.epoch()) {
        self.send(worker.address(), worker.id(), briefings.since(entry.toldEpoch, worker));
        entry.toldEpoch = self.epoch();
      }
    }
    if (!untold.isEmpty()) {
      nextBriefings.setInMs(1);
    }
  }

  public void refused(Address address) {
    for (Member member : self.view().roster().at(address)) {
      WatchedWorker entry = watchedWorkers.get(member.id());
      if (entry != null && !entry.refused) {
        entry.refused = true;
        nextReport.setWithinMs(GATHER_MS);
      }
    }
  }

  private boolean missing(WatchedWorker entry) {
    long lateMs = self.nowMs() - Math.max(entry.dueAtMs, health.awakeSinceMs());
    return entry.refused || lateMs > MISSING_AFTER_MS + health.patienceMs();
  }

  /** If all the voters have moved, a worker has no address at which to check in. */
  private void callThoseNeverHeard() {
    watchedWorkers.entrySet().stream()
        .filter(entry -> entry.getValue().heardAt == null && missing(entry.getValue()))
        .filter(entry -> self.nowMs() >= entry.getValue().nextCallAtMs)
        .sorted(Comparator.comparingLong(entry -> entry.getValue().nextCallAtMs))
        .limit(CALLS_PER_REPORT)
        .forEach(entry -> call(entry.getKey(), entry.getValue()));
  }

  private void call(PeerId id, WatchedWorker entry) {
    entry.nextCallAtMs = self.nowMs() + CALL_AGAIN_MS;
    Member worker = self.view().member(id);
    if (worker != null) {
      self.send(worker.address(), id, new NewerView(self.epoch(), self.address()));
    }
  }

  private void report() {
    watchedWorkers.values().removeIf(entry -> !entry.answeredFor && missing(entry));
    callThoseNeverHeard();
    List<PeerId> missing = new ArrayList<>();
    List<PeerId> refused = new ArrayList<>();
    List<PeerId> visiting = new ArrayList<>();
    watchedWorkers.forEach(
        (id, entry) -> {
          if (!entry.answeredFor) {
            visiting.add(id);
          } else if (missing(entry) && self.view().trusts(id)) {
            missing.add(id);
            if (entry.refused) {
              refused.add(id);
            }
          }
        });
    boolean unusual = !missing.isEmpty() || !visiting.isEmpty();
    if (unusual || reportStands) {
      submit.accept(new Attendance(self.id(), self.epoch(), missing, refused, visiting));
    }
    reportStands = unusual;
    if (!watchedWorkers.isEmpty()) {
      nextReport.setInMs(REPORT_EVERY_MS);
    }
  }
}
