package dev.allot.gateway.pool;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Peers;
import dev.allot.env.PeerId;
import dev.allot.view.AuditStamp;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.view.PlannedStop.Kind;
import dev.allot.view.ReplicaSet;
import dev.allot.view.StopAmendment;
import dev.allot.view.View;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's stop, restart or cancel, and how a view differs from it. It follows its peers by
 * their disks, as one that is removed and joins again has a new id.
 */
final class StopOrder {
  private static final String TO_END_A_DRAIN =
      "To call the drain off, restart that process on its machine, as by `systemctl restart allot`";

  /** Every stable peer installs a view in one step, which grows with the members that change. */
  private static final int RESTARTS_IN_A_VIEW = 1_000;

  private final long epoch;
  private final Set<String> disks;
  private final PlannedStop.@Nullable Terms terms;

  /** No names stand for all peers, and no terms for a cancel. */
  StopOrder(long epoch, List<Peers.Peer> named, PlannedStop.@Nullable Terms terms) {
    this.epoch = epoch;
    this.terms = terms;
    disks = named.stream().map(Peers.Peer::disk).collect(Collectors.toSet());
  }

  /** Null if it would change nothing. */
  @Nullable StopAmendment leftToDo(View view, AuditStamp stamp) {
    Stream<Member> changing =
        terms == null
            ? Stream.concat(
                view.members().stream().filter(peer -> !peer.plannedStop().granted()),
                view.goneWithStops().stream())
            : view.members().stream().filter(peer -> peer.stopChangesWith(terms));
    List<PeerId> left =
        changing
            .filter(peer -> concerns(peer) && peer.plannedStop().epoch() <= epoch)
            .map(Member::id)
            .toList();
    if (left.isEmpty()) {
      return null;
    }
    if (terms != null && terms.kind() == Kind.RESTART && left.size() > RESTARTS_IN_A_VIEW) {
      List<PeerId> stableFirst =
          left.stream()
              .sorted(Comparator.comparing(id -> requireNonNull(view.member(id)).workerOnly()))
              .limit(RESTARTS_IN_A_VIEW)
              .toList();
      AuditStamp ofPart = stamp.plus((left.size() - 1) / RESTARTS_IN_A_VIEW);
      return new StopAmendment.AskLeave(epoch, stableFirst, terms, ofPart);
    }
    return terms == null
        ? new StopAmendment.CancelLeave(epoch, left, stamp)
        : new StopAmendment.AskLeave(epoch, left, terms, stamp);
  }

  /** Fails if some of its peers will not do as it says. */
  void requirePossible(View view) {
    List<Member> members = view.members().stream().filter(this::concerns).toList();
    if (terms == null) {
      List<Member> going = members.stream().filter(peer -> peer.plannedStop().granted()).toList();
      if (!going.isEmpty()) {
        throw conflict(
            "it is too late to call off the stop of %s, which is granted; any others are called off. If such a peer waits for the pool's tasks, ask for its stop or restart again with --task-wait 0s"
                .formatted(StopList.names(going)));
      }
    } else if (terms.kind() != Kind.POOL) {
      if (!disks.isEmpty()) {
        members.forEach(peer -> requireFree(peer, terms.kind()));
        view.gone().stream()
            .filter(this::concerns)
            .forEach(peer -> requireNeedless(peer, terms.kind()));
      }
      if (members.stream().anyMatch(peer -> !peer.workerOnly() && !peer.plannedStop().granted())) {
        requireNoStuckDrain(view);
      }
    }
  }

  private static void requireFree(Member member, Kind kind) {
    if (member.drains()) {
      throw conflict(
          "%s is draining, and exits when that is done. %s"
              .formatted(member.name(), TO_END_A_DRAIN));
    }
    if (member.plannedStop().granted() && !member.plannedStop().is(kind)) {
      throw conflict(
          "%s has leave to %s, and it is too late to change that; ask again once it is back"
              .formatted(member.name(), kind == Kind.STOP ? "restart" : "stop"));
    }
  }

  /** No request reaches a peer that is gone, so it must have this one, or be known to be down. */
  private static void requireNeedless(Member gone, Kind kind) {
    if (gone.plannedStop().is(kind) && !gone.plannedStop().failing()) {
      return;
    }
    if (gone.stopping() && gone.plannedStop().is(Kind.RESTART)) {
      throw conflict(
          gone.name()
              + " is away for a restart; ask again once it is back, or stop it on its machine");
    }
    if (gone.state() == Member.State.SUSPECT) {
      throw conflict(
          "%s was removed for silence, so it cannot be asked, and may still run. See to it on its machine, or if it is gone for good, run `allot forget %s`"
              .formatted(gone.name(), Member.diskName(gone.disk())));
    }
    if (kind == Kind.RESTART) {
      throw conflict(gone.name() + " has left the pool; start it on its machine");
    }
  }

  private static void requireNoStuckDrain(View view) {
    List<Member> draining = view.roster().stable().stream().filter(Member::drains).toList();
    if (!draining.isEmpty()
        && view.roster().stable().size() - draining.size() < ReplicaSet.COPIES) {
      throw conflict(
          "no stable peer can be spared while %s drains, and that drain waits until you add a peer. %s"
              .formatted(StopList.names(draining), TO_END_A_DRAIN));
    }
  }

  private boolean concerns(Member peer) {
    return disks.isEmpty() || disks.contains(Member.diskName(peer.disk()));
  }

  private static ApiException conflict(String message) {
    return new ApiException(ApiError.Code.CONFLICT, message);
  }
}
