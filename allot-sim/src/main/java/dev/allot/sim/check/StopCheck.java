package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.PLANNED_STOP;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.api.Reply;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds the answers to stops, restarts and cancels against what the processes then do. None exits
 * after its cancel was confirmed, and none goes on without a request that was confirmed.
 */
public final class StopCheck implements Observer {
  private final SimulatedPool pool;
  private final ViewCheck views;

  // Each is of the machine's present process.
  private final Set<Machine> toStay = new HashSet<>();
  private final Map<Machine, Member> toGo = new HashMap<>();
  private final SetMultimap<Machine, PeerId> lives = HashMultimap.create();

  private final Set<PeerId> everGranted = new HashSet<>();

  private long cancelledUpToEpoch;
  private int asked;
  private int confirmed;

  public StopCheck(SimulatedPool pool, ViewCheck views) {
    this.pool = pool;
    this.views = views;
  }

  /** Takes the answer to a request that is sent now, as of the latest view. */
  public Reply<Stops> sending(StopRequest.Action action, StopRequest request) {

    if (action != StopRequest.Action.CANCEL) {
      asked++;
      toStay.clear();
      return Reply.of(
          answer -> {
            confirmed++;
            named(request).forEach(host -> expectToGo(host, answer));
          },
          _ -> {});
    }
    cancelledUpToEpoch = views.latest().epoch();
    int askedBefore = asked;
    // An unanswered stop of the whole pool may yet apply through any member that this leaves out.
    boolean overtakesAll = confirmed == asked || request.all();
    return Reply.of(
        answer -> {
          if (overtakesAll && asked == askedBefore && answer.pool().equals("running")) {
            named(request).forEach(host -> expectToStay(host, answer));
          }
        },
        _ -> {});
  }

  private List<SimulatedHost> named(StopRequest request) {
    return pool.hosts().stream()
        .filter(host -> host.peer() != null)
        .filter(host -> request.all() || request.peers().contains(host.name()))
        .toList();
  }

  private void expectToGo(SimulatedHost host, Stops answer) {
    Member member = views.latest().member(idOf(host));
    if (member != null
        && lists(answer, host)
        && member.plannedStop().requested()
        && !member.plannedStop().failing()
        && !member.plannedStop().is(PlannedStop.Kind.POOL)) {
      toGo.put(host.machine(), member);
    }
  }

  /** To cancel the stop of a peer that has left means only not to wait for it. */
  private void expectToStay(SimulatedHost host, Stops answer) {
    if (!lists(answer, host)
        && lives.get(host.machine()).stream().noneMatch(everGranted::contains)) {
      toStay.add(host.machine());
    }
  }

  private boolean lists(Stops answer, SimulatedHost host) {
    lives.put(host.machine(), idOf(host));
    return lives.get(host.machine()).stream()
        .anyMatch(id -> answer.stops().stream().anyMatch(stop -> stop.id().equals(id.toString())));
  }

  private static PeerId idOf(SimulatedHost host) {
    return requireNonNull(host.peer()).id();
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    switch (fact) {
      case MembershipFact.RecoveryForced _ -> {
        asked++;
        toStay.clear();
        toGo.clear();
      }
      case MembershipFact.DecreeChosen(Decree decree) -> chosen(decree);
      case MembershipFact.ViewInstalled(AgreedView view) when view.member(peer) != null -> {
        lives.put(machine, peer);
        Member due = toGo.get(machine);
        PLANNED_STOP.require(
            due == null
                || due.plannedStop().epoch() <= cancelledUpToEpoch
                || due.plannedStop().epoch() > view.epoch()
                || requireNonNull(view.member(peer)).plannedStop().requested(),
            "%s was to stop, and goes on in epoch %d",
            machine,
            view.epoch());
      }
      default -> {}
    }
  }

  /** A request ends with a drain or a stop of the pool, or if its peer is replaced or forgotten. */
  private void chosen(Decree decree) {
    toGo.values().removeIf(due -> decree.forgets(due.disk()));
    for (Member member : decree.members()) {
      if (member.plannedStop().granted()) {
        everGranted.add(member.id());
      }
      pool.hosts().stream()
          .filter(host -> host.peer() != null && idOf(host).equals(member.id()))
          .forEach(host -> lives.put(host.machine(), member.id()));
      toGo.entrySet()
          .removeIf(
              due ->
                  member.plannedStop().is(PlannedStop.Kind.POOL)
                      || (lives.containsEntry(due.getKey(), member.id())
                          ? member.drains()
                          : member.samePeerAs(due.getValue())
                              || member.name().equals(due.getValue().name())));
    }
  }

  @Override
  public void crashed(Machine machine) {
    toGo.remove(machine);
    lives.removeAll(machine);
    PLANNED_STOP.require(
        !(toStay.remove(machine) && pool.host(machine.index()).stoppedWithLeave()),
        "%s has exited, though its stop was called off",
        machine);
  }
}
