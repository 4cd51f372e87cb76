package dev.allot.membership.detector;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.Petition;
import dev.allot.view.Member;
import dev.allot.view.ProbationChange;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Polls the peers on probation, and gives them their duties back by stages. */
final class Probations {
  /** Timely answers in a row that earn a peer tasks. Each relapse multiplies them. */
  private static final int FIRST_RUN = 20;

  private static final int RELAPSE_FACTOR = 4;
  private static final int LONGEST_RUN = 320;
  private static final long QUICK_POLL_MS = 30;

  /** How long it must answer in time to own shards again. */
  private static final long FULL_RUN_MS = 30_000;

  /** After this, any sentinel gives it tasks, as its link to the first may be broken. */
  private static final long FALLBACK_RUN_MS = 10_000;

  private static final class Progress {
    Member.Probation stage = Member.Probation.SILENT;
    int run;
    long runBeganAtMs;
    int runNeeded = FIRST_RUN;

    void breakRun() {
      run = 0;
    }
  }

  private final Self self;
  private final Polls polls;
  private final Consumer<Petition> submit;
  private final Alarm quickPoll;
  private final Map<PeerId, Progress> progress = new LinkedHashMap<>();
  private boolean firstSentinel;
  private boolean fewAreSilent;

  Probations(Self self, Polls polls, Consumer<Petition> submit) {
    this.self = self;
    this.polls = polls;
    this.submit = submit;
    quickPoll = new Alarm(self, this::pollThoseOnARun);
  }

  void forget() {
    progress.clear();
  }

  void tick(boolean first) {
    firstSentinel = first;
    progress
        .keySet()
        .removeIf(
            id -> {
              Member peer = self.view().member(id);
              return peer == null || !peer.onProbation();
            });
    progress.forEach(
        (id, made) -> {
          if (!self.view().trusts(id)) {
            made.breakRun();
          }
        });
    List<Member> tried =
        polls.peers().keySet().stream()
            .map(id -> requireNonNull(self.view().member(id)))
            .filter(Member::onProbation)
            .toList();
    fewAreSilent =
        tried.stream().filter(Member::silent).count()
            <= Member.Probation.few(self.view().roster().stable().size());
    Map<Member.Probation, List<PeerId>> changes = new EnumMap<>(Member.Probation.class);
    for (Member peer : tried) {
      Member.Probation due = judge(peer);
      if (due != peer.probation()) {
        changes.computeIfAbsent(due, _ -> new ArrayList<>()).add(peer.id());
      }
      polls.poll(peer.id());
    }
    changes.forEach(
        (stage, peers) ->
            submit.accept(new Petition.Amend(new ProbationChange(peers, stage, self.wallMs()))));
  }

  private Member.Probation judge(Member peer) {
    Progress made = progress.computeIfAbsent(peer.id(), _ -> new Progress());
    if (peer.silent() && made.stage != Member.Probation.SILENT) {
      made.runNeeded = Math.min(RELAPSE_FACTOR * made.runNeeded, LONGEST_RUN);
      made.breakRun();
    }
    made.stage = peer.probation();
    if (made.run == 0) {
      // A link that stays broken must not undo what the other sentinels find.
      return peer.probation();
    }
    if (requireNonNull(polls.peers().get(peer.id())).overdueMs(self.nowMs()) > polls.patienceMs()) {
      made.breakRun();
      return Member.Probation.SILENT;
    }
    long runMs = self.nowMs() - made.runBeganAtMs;
    if (runMs >= FULL_RUN_MS) {
      return Member.Probation.NONE;
    }
    boolean earned = firstSentinel ? earnedTasks(made) : runMs >= FALLBACK_RUN_MS;
    return earned ? Member.Probation.ANSWERING : peer.probation();
  }

  private boolean earnedTasks(Progress made) {
    return made.run >= (fewAreSilent ? made.runNeeded : FIRST_RUN);
  }

  void answered(PeerId from, long lateMs) {
    Progress made = progress.get(from);
    if (made == null) {
      return;
    }
    // A lossy peer teaches the sentinels patience, and must not pass on that.
    boolean relapsed = made.stage == Member.Probation.SILENT && made.runNeeded > FIRST_RUN;
    if (lateMs > (relapsed && fewAreSilent ? Patience.LEAST_MS : polls.patienceMs())) {
      made.breakRun();
      return;
    }
    if (made.run++ == 0) {
      made.runBeganAtMs = self.nowMs();
    }
    if (firstSentinel && made.stage == Member.Probation.SILENT) {
      quickPoll.setWithinMs(QUICK_POLL_MS);
    }
  }

  /** A long run tells a sound peer from a lossy one, and need not take long. */
  private void pollThoseOnARun() {
    progress.forEach(
        (id, made) -> {
          if (made.stage == Member.Probation.SILENT && made.run > 0 && !earnedTasks(made)) {
            polls.poll(id);
          }
        });
  }
}
