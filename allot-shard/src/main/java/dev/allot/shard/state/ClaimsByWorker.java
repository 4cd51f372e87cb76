package dev.allot.shard.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.env.PeerId;
import dev.allot.shard.model.Claim;
import dev.allot.task.TaskRef;
import dev.allot.view.Member;
import dev.allot.view.Roster;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the claims that a view may concern, so that its cost does not grow with the others. */
final class ClaimsByWorker {
  private final SetMultimap<PeerId, TaskRef> held = LinkedHashMultimap.create();
  private final Set<TaskRef> gangs = new LinkedHashSet<>();

  /** The workers that the last view did not trust, and whose claims have changed since. */
  private Set<PeerId> unseen = new LinkedHashSet<>();

  /** It trusts nobody at first, so the first view concerns every claim. */
  private Roster roster = Roster.EMPTY;

  void replace(@Nullable Claim before, @Nullable Claim after) {
    PeerId from = before == null ? null : holderOf(before);
    PeerId to = after == null ? null : holderOf(after);
    if (from != null && !from.equals(to)) {
      held.remove(from, requireNonNull(before).task());
      doubt(from);
    }
    if (to != null && !to.equals(from)) {
      held.put(to, requireNonNull(after).task());
      doubt(to);
    }
    if (before != null && before.gang() != null) {
      gangs.remove(before.task());
    }
    if (after != null && after.gang() != null && after.holdsSlots()) {
      gangs.add(after.task());
    }
  }

  private static @Nullable PeerId holderOf(Claim claim) {
    return claim.holdsSlots() && claim.gang() == null ? claim.worker() : null;
  }

  private void doubt(PeerId worker) {
    if (!roster.trusts(worker)) {
      unseen.add(worker);
    }
  }

  /** Answers the workers whose claims must be looked at. Some have none. */
  Set<PeerId> follow(Roster next) {
    Set<PeerId> concerned = unseen;
    unseen = new LinkedHashSet<>();
    for (Member was : next.since(roster).before()) {
      boolean wasTrusted = was.state() != Member.State.SUSPECT;
      if (held.containsKey(was.id()) && !(wasTrusted && next.trusts(was.id()))) {
        concerned.add(was.id());
      }
    }
    roster = next;
    // Their fence may have to wait for room in a batch.
    concerned.stream()
        .filter(id -> next.get(id) == null)
        .filter(held::containsKey)
        .forEach(unseen::add);
    return concerned;
  }

  /** Those that hold slots there, but for gangs. */
  Set<TaskRef> of(PeerId worker) {
    return held.get(worker);
  }

  Set<TaskRef> gangs() {
    return gangs;
  }
}
