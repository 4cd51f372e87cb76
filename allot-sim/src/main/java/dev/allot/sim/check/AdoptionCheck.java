package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.CONSERVATION;
import static dev.allot.sim.check.Promise.RECOVERY;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.SetMultimap;
import dev.allot.env.Crew;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.shard.ShardFacts;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.ShardRecord;
import dev.allot.task.TaskId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.worker.Adopted;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Holds what heirs believe to what shards have committed, and tells the runs' check of it. */
public final class AdoptionCheck implements Observer {
  private static final long MINUTE_MS = 60_000;

  /** Four seconds, less what two dates may differ by. */
  private static final long KEPT_AFTER_MS = 3_000;

  /** A shard looks at its parked claims with each tick, and must then commit. */
  private static final long SLACK_MS = 3_000;

  private final RunCheck runs;
  private final Map<String, Claim.Absence> parked = new HashMap<>();
  private final Map<Claim.Absence, Long> firstSeenMs = new HashMap<>();
  private final Map<Grant, Claim> committed = new HashMap<>();

  /** Those that were asked to restart. */
  private final Set<PeerId> restarting = new HashSet<>();

  /** The incarnations that each disk, and each node, has had. */
  private final SetMultimap<Object, PeerId> lives = HashMultimap.create();

  private final Set<PeerId> keepingNothing = new HashSet<>();
  private long notedEpoch;

  /** When each was seen in a view, by a count of views, as a restore may repeat epochs. */
  private final Map<PeerId, Range<Long>> seen = new HashMap<>();

  private long notedViews;

  private record Grant(int shard, long claim, PeerId heir) {}

  public AdoptionCheck(RunCheck runs) {
    this.runs = runs;
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    switch (fact) {
      case ShardFacts.Opened opened -> note(opened.shard(), opened.state());
      case ShardFacts.Committed batch -> note(batch.shard(), batch.changes());
      case MembershipFact.ViewInstalled(AgreedView view) -> note(machine, peer, view);
      case Adopted(int shard, long number) -> {
        Claim claim = committed.get(new Grant(shard, number, peer));
        CONSERVATION.require(
            claim != null, "%s adopts claim %d with no committed escrow", machine, number);
        int rank = requireNonNull(claim).workers().indexOf(peer);
        String name = Crew.runName(new TaskId(shard, claim.task()).toString(), rank);
        long allowanceMs =
            claim.gang() == null ? claim.allowanceMs() : claim.allowanceOf(claim.gang().get(rank));
        runs.adopted(machine, peer, name, claim.attempts().size(), allowanceMs);
      }
      default -> {}
    }
  }

  /** Call it again and again while the task's worker stays away, and nothing else fails. */
  public void checkWait(TaskStory story, long lostAfterMs, long nowMs) {
    Claim.Absence absence = parked.get(story.id());
    if (absence != null) {
      long waitedMs = nowMs - firstSeenMs.computeIfAbsent(absence, _ -> nowMs);
      RECOVERY.require(
          lostAfterMs > 0 && waitedMs <= Math.min(absence.ranMs(), lostAfterMs) + SLACK_MS,
          "%s is still parked after %d ms, with a lost_after of %d ms: %s",
          story,
          waitedMs,
          lostAfterMs,
          absence);
    }
  }

  private void note(Machine machine, PeerId peer, AgreedView view) {
    if (!machine.commands().keepsRuns) {
      keepingNothing.add(peer);
    }
    if (view.epoch() != notedEpoch) {
      notedEpoch = view.epoch();
      Range<Long> now = Range.singleton(++notedViews);
      for (Member member : view.members()) {
        seen.merge(member.id(), now, Range::span);
        lives.put(member.disk(), member.id());
        if (member.node() != null) {
          lives.put(member.node(), member.id());
        }
      }
      Stream.concat(view.members().stream(), view.away().stream())
          .filter(member -> member.plannedStop().is(PlannedStop.Kind.RESTART))
          .forEach(member -> restarting.add(member.id()));
    }
  }

  /** Only an heir lets a run of under a minute be waited for, so the shard's word is not taken. */
  private boolean isTrue(Claim.Heir heir, Claim claim) {
    Claim.Custody custody = requireNonNull(claim.custody());
    long joined = seen.getOrDefault(claim.worker(), Range.singleton(0L)).lowerEndpoint();
    // Those that were gone before its worker joined are no heirs.
    Stream<PeerId> all =
        Stream.concat(Stream.of(custody.disk()), Stream.<Object>ofNullable(custody.node()))
            .flatMap(place -> lives.get(place).stream())
            .filter(life -> requireNonNull(seen.get(life)).upperEndpoint() >= joined);
    return switch (heir) {
      case UNKNOWN -> true;
      case PRESENT -> all.anyMatch(life -> !life.equals(claim.worker()));
      case EXPECTED ->
          all.anyMatch(life -> restarting.contains(life) && !keepingNothing.contains(life));
    };
  }

  private void note(int shard, ShardRecord changes) {
    changes.closedClaims().forEach(task -> parked.remove(new TaskId(shard, task).toString()));
    for (Claim claim : changes.claims()) {
      Claim.Absence absence = claim.absence();
      parked.compute(new TaskId(shard, claim.task()).toString(), (_, _) -> absence);
      if (absence != null) {
        RECOVERY.require(isTrue(absence.heir(), claim), "no such heir is known: %s", claim);
        long leastMs = absence.heir() == Claim.Heir.UNKNOWN ? MINUTE_MS : KEPT_AFTER_MS;
        RECOVERY.require(absence.ranMs() >= leastMs, "a brief run is waited for: %s", claim);
      } else if (claim.gang() != null) {
        claim
            .workers()
            .forEach(member -> committed.put(new Grant(shard, claim.number(), member), claim));
      } else if (claim.wasAdopted()) {
        committed.putIfAbsent(
            new Grant(shard, claim.number(), requireNonNull(claim.worker())), claim);
      }
    }
  }
}
