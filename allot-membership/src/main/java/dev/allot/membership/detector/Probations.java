package dev.allot.membership.detector;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.membership.Petition;
import dev.allot.membership.Self;
import dev.allot.view.Member;
import dev.allot.view.ProbationChange;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Polls the peers on probation at every tick, and gives them their duties back by stages. */
final class Probations {
  /** Timely answers in a row that earn it tasks. Each relapse multiplies them. */
  private static final int FIRST_RUN = 8;

  private static final int RELAPSE_FACTOR = 4;
  private static final int LONGEST_RUN = 64;

  /** Those that earn it shards: half a minute's. */
  private static final int FULL_RUN = 120;

  /**
   * If more than one peer in so many keeps relapsing, the network is at fault, and work goes on.
   */
  private static final int FEW_ONE_IN = 10;

  private static final class Progress {
    Member.Probation stage = Member.Probation.SILENT;
    int run;
    int runNeeded = FIRST_RUN;

    void relapse() {
      runNeeded = run == 0 ? runNeeded : Math.min(RELAPSE_FACTOR * runNeeded, LONGEST_RUN);
      run = 0;
    }
  }

  private final Self self;
  private final Polls polls;
  private final Consumer<Petition> submit;
  private final Map<PeerId, Progress> progress = new HashMap<>();

  Probations(Self self, Polls polls, Consumer<Petition> submit) {
    this.self = self;
    this.polls = polls;
    this.submit = submit;
  }

  void forget() {
    progress.clear();
  }

  /**
   * Only the first sentinel is quick to give tasks back, or a lossy peer would have five chances.
   */
  void tick(boolean first) {
    List<Member> tried =
        polls.peers().keySet().stream()
            .map(id -> requireNonNull(self.view().member(id)))
            .filter(Member::onProbation)
            .toList();
    progress
        .keySet()
        .removeIf(
            id -> {
              Member peer = self.view().member(id);
              return peer == null || !peer.onProbation();
            });
    boolean few =
        tried.stream().filter(Member::silent).count()
            <= Math.max(1, self.view().roster().stable().size() / FEW_ONE_IN);
    Map<Member.Probation, List<PeerId>> changes = new EnumMap<>(Member.Probation.class);
    for (Member peer : tried) {
      Member.Probation due = judge(peer, first, few);
      if (due != peer.probation()) {
        changes.computeIfAbsent(due, _ -> new ArrayList<>()).add(peer.id());
      }
      polls.poll(peer.id());
    }
    changes.forEach(
        (stage, peers) -> submit.accept(new Petition.Amend(new ProbationChange(peers, stage))));
  }

  private Member.Probation judge(Member peer, boolean first, boolean few) {
    Progress made = progress.computeIfAbsent(peer.id(), _ -> new Progress());
    boolean wasAnswering = made.run > 0;
    boolean overdue =
        requireNonNull(polls.peers().get(peer.id())).overdueMs(self.nowMs()) > polls.patienceMs();
    if (overdue || (peer.silent() && made.stage != Member.Probation.SILENT)) {
      made.relapse();
    }
    made.stage = peer.probation();
    if (overdue) {
      // A link that stays broken must not undo what the other sentinels find.
      return wasAnswering ? Member.Probation.SILENT : peer.probation();
    } else if (made.run >= FULL_RUN) {
      return Member.Probation.NONE;
    }
    int needed = few ? made.runNeeded : FIRST_RUN;
    return made.run >= (first ? needed : LONGEST_RUN)
        ? Member.Probation.ANSWERING
        : peer.probation();
  }

  void answered(PeerId from, long lateMs) {
    Progress made = progress.get(from);
    if (made != null && lateMs > polls.patienceMs()) {
      made.relapse();
    } else if (made != null) {
      made.run++;
    }
  }
}
