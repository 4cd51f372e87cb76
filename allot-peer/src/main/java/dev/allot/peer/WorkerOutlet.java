package dev.allot.peer;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.Envelope;
import dev.allot.env.Message;
import dev.allot.env.Network;
import dev.allot.env.PacketLoss;
import dev.allot.env.PeerId;
import dev.allot.env.Sealer;
import dev.allot.lane.Lane;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.Briefing;
import dev.allot.membership.message.MembershipMessage.ConfigStep;
import dev.allot.routing.RoutingMessage;
import dev.allot.rpc.CallMessage;
import dev.allot.task.Assignment;
import dev.allot.task.AttemptToken;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Censor;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one way out to a worker that joined by token. It drops whatever is not allowed here by name,
 * takes the pool's secrets out of a briefing, and opens those of a task, as that worker has no key.
 */
record WorkerOutlet(
    Network network, Supplier<@Nullable View> views, Sealer sealer, GateRefusals refusals)
    implements Network {
  @Override
  public void send(Address to, Envelope envelope) {
    if (!envelope.to().joinedByToken() || envelope.from().joinedByToken()) {
      network.send(to, envelope);
      return;
    }
    View view = views.get();
    Message body = forWorker(envelope.body(), view == null ? null : view.member(envelope.to()));
    if (body != null) {
      network.send(to, new Envelope(envelope.from(), envelope.to(), body, envelope.pool()));
    }
  }

  private @Nullable Message forWorker(Message message, @Nullable Member worker) {
    return switch (message) {
      case MembershipMessage.Invitation _,
          MembershipMessage.Referral _,
          MembershipMessage.Dismissed _,
          MembershipMessage.NewerView _,
          MembershipMessage.CheckedIn _,
          MembershipMessage.PetitionReceipt _ ->
          message;
      // The sender's view may be ahead of the one that its router has.
      case Briefing news -> censored(news);
      default -> worker == null ? null : forMember(message, worker);
    };
  }

  private @Nullable Message forMember(Message message, Member worker) {
    return switch (message) {
      case RoutingMessage.Relay relay -> {
        Message body = relay.to().equals(worker.id()) ? forMember(relay.body(), worker) : null;
        yield body == null
            ? null
            : new RoutingMessage.Relay(relay.from(), relay.to(), relay.hops(), body);
      }
      case WorkerMessage.Orders orders ->
          new WorkerMessage.Orders(
              orders.shard(),
              opened(orders.shard(), orders.assignments(), worker),
              orders.recorded(),
              orders.checks(),
              orders.renewals(),
              orders.results());
      case WorkerMessage.Notice notice ->
          new WorkerMessage.Notice(
              notice.shard(),
              notice.upToClaim(),
              opened(notice.shard(), notice.commands(), worker));
      case WorkerMessage.Adoption _,
          WorkerMessage.AskPrice _,
          WorkerMessage.Reserve _,
          WorkerMessage.Evict _,
          WorkerMessage.Declined _,
          RoutingMessage.Ping _,
          RoutingMessage.Pong _,
          RoutingMessage.Nudge _,
          RoutingMessage.Nudged _,
          ClockMessage.TellDate _,
          MembershipMessage.Poll _,
          CallMessage.ReadOutput _,
          CallMessage.CountSignals _,
          CallMessage.SignalRun _,
          CallMessage.RequeueRun _,
          CallMessage.EnterRun _,
          CallMessage.ReadUse _,
          CallMessage.ReadRevision _,
          CallMessage.Drain _ ->
          message;
      // These also go to whoever has taken a voter's address.
      case MembershipMessage _ -> null;
      default -> {
        refusals.note(message);
        yield null;
      }
    };
  }

  /**
   * Placement sends it no task of another lane. If it did, the worker would give the claim back.
   */
  private List<Assignment> opened(int shard, List<Assignment> assignments, Member worker) {
    String lane = requireNonNull(worker.credential()).lane();
    return assignments.stream()
        .filter(each -> Lane.within(each.spec().lane(), lane))
        .map(each -> each.withSpec(AttemptToken.opened(shard, each, sealer)))
        .toList();
  }

  private static Briefing censored(Briefing news) {
    return new Briefing(
        news.pool(),
        news.sinceEpoch(),
        news.epoch(),
        news.viewId(),
        news.worker(),
        news.keepers(),
        news.owners(),
        news.poolConfig() == null ? null : Censor.censored(news.poolConfig(), news.worker()),
        news.configSteps().stream()
            .map(
                step ->
                    new ConfigStep(
                        step.epoch(),
                        step.amendments().stream()
                            .flatMap(each -> Censor.censored(each, news.worker()))
                            .toList()))
            .toList(),
        news.holder());
  }

  @Override
  public void identify(PeerId self) {
    network.identify(self);
  }

  @Override
  public void warm(Contact to) {
    network.warm(to);
  }

  @Override
  public void probe(Contact to, Consumer<Boolean> running) {
    network.probe(to, running);
  }

  @Override
  public PacketLoss.Degree loss() {
    return network.loss();
  }
}
