package dev.allot.replication.recovery;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.log.ReplicaWatch;
import dev.allot.replication.repair.RepairRunner;
import dev.allot.replication.state.Position;
import dev.allot.replication.state.ReplicaState;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.term.Term;
import dev.allot.view.Member;
import dev.allot.view.Seat;
import dev.allot.view.ShardAmendment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A new owner's way to a whole copy that holds every committed batch. It asks the disks of the
 * present and the earlier sets what they hold, and decides afresh from each answer, so any disk may
 * come or go meanwhile.
 */
public final class Recovery {
  /** An earlier replica that is alive is worth this wait: its last batches need not be undone. */
  private static final int GRACE_TICKS = 2;

  private static final int FORCED_GRACE_TICKS = 40;

  /** After this long an answer no longer counts, a wait is made known, and polling slows. */
  private static final int PATIENCE_TICKS = 30;

  private static final int SLOW_POLL_TICKS = 5;

  private final Term term;
  private final Replica replica;
  private final RepairRunner repairRunner;
  private final Runnable onRecovered;
  private final Map<PeerId, Answer> answers = new LinkedHashMap<>();
  private final Map<PeerId, Member> holders = new LinkedHashMap<>();
  private @Nullable String blockedBy;
  private int ticks;
  private boolean forced;
  private boolean finished;

  private record Answer(Survey.Report report, int tick) {}

  public Recovery(Term term, Replica replica, RepairRunner repairRunner, Runnable onRecovered) {
    this.term = term;
    this.replica = replica;
    this.repairRunner = repairRunner;
    this.onRecovered = onRecovered;
    forced = term.set().forced();
  }

  /** Looks for the members that have the listed disks now, and asks any that are new. */
  public void viewChanged() {
    Set<PeerId> known = Set.copyOf(holders.keySet());
    holders.clear();
    for (Seat seat : term.set().everySeat()) {
      Collection<Member> candidates =
          term.present(seat.id())
              ? List.of(requireNonNull(term.view().member(seat.id())))
              : term.view().members();
      candidates.stream().filter(seat::answeredBy).forEach(this::addHolder);
    }
    known.stream().map(term.view()::member).filter(Objects::nonNull).forEach(this::addHolder);
    holders.remove(term.self());
    answers.keySet().retainAll(holders.keySet());
    holders.keySet().stream().filter(peer -> !known.contains(peer)).forEach(this::ask);
    decide();
  }

  public void handle(PeerId from, ShardMessage.Sealed sealed) {
    Member member = term.view().member(from);
    if (member != null) {
      addHolder(member);
      Survey.Report report = new Survey.Report(member, sealed.copy(), sealed.lapses());
      answers.put(from, new Answer(report, ticks));
      decide();
    }
  }

  public void tick() {
    ticks++;
    answers.values().removeIf(answer -> ticks - answer.tick() > PATIENCE_TICKS);
    if (ticks < PATIENCE_TICKS || ticks % SLOW_POLL_TICKS == 0) {
      holders.keySet().forEach(this::ask);
    }
    ReplicaWatch.judgeSilence(term, unheardReplicas(), ticks);
    decide();
    if (!finished && ticks == PATIENCE_TICKS && blockedBy == null && !replica.whole()) {
      term.site()
          .context()
          .trace()
          .log("shard " + term.shard() + " opens once its history is copied here");
    }
    if (!finished && ticks >= PATIENCE_TICKS && !Objects.equals(blockedBy, term.set().waiting())) {
      List<Long> best = survey().bestDisks();
      term.propose(new ShardAmendment.Waiting(term.shard(), term.number(), blockedBy, best));
    }
  }

  public void decide() {
    if (finished) {
      return;
    }
    Survey survey = survey();
    if (!term.set().commitsWithout(unheardReplicas().size())
        || worthWaiting(forced ? FORCED_GRACE_TICKS : GRACE_TICKS)) {
      return;
    }
    if (ticks < GRACE_TICKS && survey.onlyRestarted()) {
      // After a power cut the view itself may be old, so unlisted disks get time to speak up.
      return;
    }
    if (survey.highest().term() >= term.number()) {
      // Only a view that an operator has rolled back can be behind the disks.
      term.propose(new ShardAmendment.Lacks(term.shard(), term.number(), PeerId.ANY));
      return;
    }
    // The operator agreed to a loss that was reckoned with those disks, and must be asked again.
    forced &= survey.bestAway().isEmpty();
    blockedBy = null;
    if (!forced && (!survey.unsealed().isEmpty() || survey.outdated())) {
      blockedBy = Blockage.ofUnheardDisks(survey);
    } else {
      gather(survey);
    }
  }

  private void gather(Survey survey) {
    Optional<Survey.Report> whole = survey.bestWhole();
    if (whole.isPresent() && whole.get().copy().position().equals(survey.highest())) {
      survey.rescue(whole.get()).ifPresentOrElse(this::order, () -> adopt(whole.get()));
      return;
    }
    Optional<Survey.Merge> merge = survey.merge();
    if (merge.isPresent()) {
      order(merge.get());
    } else if (!forced) {
      blockedBy = Blockage.ofMissingHistory(survey);
    } else if (whole.isPresent() && !whole.get().copy().position().equals(Position.ZERO)) {
      adopt(whole.get());
    } else {
      replica.drop();
      finish();
    }
  }

  private void adopt(Survey.Report best) {
    ReplicaState own = replica.state();
    if (own.whole() && own.exact() && own.position().equals(best.copy().position())) {
      finish();
      return;
    }
    boolean needsFullCopy = !own.whole() || own.patchableFrom(best.copy()) == null;
    if (needsFullCopy && term.set().seats().getFirst().whole() && !term.set().forced()) {
      // Another replica may be able to open the shard without waiting for history.
      term.propose(new ShardAmendment.Lacks(term.shard(), term.number(), term.self()));
    }
    repairRunner.follow(best.member().id(), best.copy());
  }

  private void order(Survey.Merge merge) {
    PeerId history = merge.history().member().id();
    PeerId news = merge.news().member().id();
    if (history.equals(term.self())) {
      repairRunner.follow(news, merge.news().copy());
    } else {
      term.send(
          history,
          new ShardMessage.CatchUp(term.shard(), term.number(), news, merge.news().copy()));
    }
  }

  private void finish() {
    finished = true;
    onRecovered.run();
  }

  private Survey survey() {
    Member self = requireNonNull(term.view().member(term.self()));
    List<Survey.Report> reports = new ArrayList<>();
    reports.add(new Survey.Report(self, replica.state(), term.site().diskHealth().lapses()));
    answers.values().forEach(answer -> reports.add(answer.report()));
    return new Survey(
        term.set(),
        reports,
        term.set()
            .bestAway(
                term.view(),
                disk -> reports.stream().anyMatch(each -> each.member().disk() == disk)));
  }

  private List<PeerId> unheardReplicas() {
    return term.set().replicas().stream()
        .filter(peer -> !peer.equals(term.self()) && !answers.containsKey(peer))
        .toList();
  }

  private boolean worthWaiting(int graceTicks) {
    return ticks < graceTicks
        && holders.values().stream()
            .filter(holder -> term.present(holder.id()) && !answers.containsKey(holder.id()))
            .anyMatch(holder -> forced || mayHoldMore(holder));
  }

  private boolean mayHoldMore(Member holder) {
    return !holder.silent()
        && !term.view().shards().sidelined().contains(holder.id())
        && term.set().earlier().stream()
            .flatMap(old -> old.seats().stream())
            .anyMatch(seat -> seat.answeredBy(holder));
  }

  private void addHolder(Member member) {
    holders.put(member.id(), member);
  }

  private void ask(PeerId holder) {
    term.send(holder, new ShardMessage.Seal(term.shard(), term.number()));
  }
}
