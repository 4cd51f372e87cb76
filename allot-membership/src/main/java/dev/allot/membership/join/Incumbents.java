package dev.allot.membership.join;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.Present;
import dev.allot.membership.message.MembershipMessage.RollCall;
import dev.allot.view.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells a restart from a second peer with the same ids or address. Before a peer votes or applies,
 * it calls the address of each member that has its disk, its node id or its address, and sees who
 * answers.
 */
final class Incumbents {
  private static final long CALL_EVERY_MS = 500;

  /** Calls are counted, so that a pause of this peer is not taken for another's silence. */
  private static final int CALLS_UNTIL_SILENT = 6;

  private final Self self;
  private final Runnable onNews;
  private final Map<PeerId, Call> calls = new LinkedHashMap<>();

  /** It ran at the same time as this peer, so this one stays out even after that has stopped. */
  private @Nullable Member twin;

  private static final class Call {
    final Member incumbent;
    int unanswered;
    boolean ended;

    /** The other peer to which this one's own address has just led. */
    @Nullable Member holder;

    Call(Member incumbent) {
      this.incumbent = incumbent;
    }

    boolean silent() {
      return !ended && unanswered > CALLS_UNTIL_SILENT;
    }
  }

  Incumbents(Self self, Runnable onNews) {
    this.self = self;
    this.onNews = onNews;
  }

  void learnOf(List<Member> incumbents) {
    for (Member incumbent : incumbents) {
      Call call = new Call(incumbent);
      if (!incumbent.id().equals(self.id()) && calls.putIfAbsent(incumbent.id(), call) == null) {
        repeat(call);
      }
    }
  }

  private void repeat(Call call) {
    if (call.ended || twin != null || self.admitted()) {
      return;
    }
    if (call.unanswered++ == CALLS_UNTIL_SILENT) {
      call.holder = null;
      onNews.run();
    }
    long nonce = call.incumbent.id().bits();
    // No epoch, as whoever is there may have no pool yet, and must not be drawn into this one.
    self.dial(call.incumbent.address(), new RollCall(0, nonce, self.address(), false));
    self.afterMs(CALL_EVERY_MS, () -> repeat(call));
  }

  /** Returns whether it answers one of these calls. */
  boolean receive(Present present) {
    Call call = calls.get(new PeerId(present.nonce()));
    if (call != null && !call.ended && twin == null && !self.admitted()) {
      answered(call, present.peer());
    }
    return call != null;
  }

  private void answered(Call call, Member found) {

    boolean another = !found.id().equals(self.id());
    if (another && found.samePeerAs(self.description())) {
      twin = found;
      objection().ifPresent(self::log);
    } else if (another && call.incumbent.address().equals(self.address())) {
      call.holder = found;
      call.unanswered = 0;
    } else {
      end(call);
    }
  }

  void refused(Address address) {
    calls.values().stream()
        .filter(call -> !call.ended && call.incumbent.address().equals(address))
        .forEach(this::end);
  }

  private void end(Call call) {
    call.ended = true;
    call.holder = null;
    onNews.run();
  }

  boolean foundTwin() {
    return twin != null;
  }

  /** Whether this peer may vote and apply. */
  boolean clear() {
    return twin == null && calls.values().stream().allMatch(call -> call.ended || call.silent());
  }

  List<PeerId> ended() {
    return calls.values().stream()
        .filter(call -> call.ended)
        .map(call -> call.incumbent.id())
        .toList();
  }

  List<PeerId> silent() {
    return calls.values().stream().filter(Call::silent).map(call -> call.incumbent.id()).toList();
  }

  /** For an operator: the running peer for whose sake this one stays out. */
  Optional<String> objection() {
    if (twin != null) {
      return Optional.of(
          twin.disk() == self.description().disk()
              ? "%s runs on the same data folder, or on a copy of it, so this peer stays out until it is restarted. Empty one of the two folders, or see `allot folder refound`."
                  .formatted(twin.name())
              : "%s runs under the same node id, so this peer stays out until it is restarted. Give each a --node-id of its own."
                  .formatted(twin.name()));
    }
    return calls.values().stream()
        .flatMap(call -> Optional.ofNullable(call.holder).stream())
        .findFirst()
        .map(
            holder ->
                "Its address, %s, leads to another peer, on the host %s. Correct this peer's --advertise."
                    .formatted(self.address(), holder.host()));
  }
}
