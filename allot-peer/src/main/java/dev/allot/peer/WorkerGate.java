package dev.allot.peer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.api.FileRules;
import dev.allot.api.Step;
import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.Credential;
import dev.allot.env.Envelope;
import dev.allot.env.Message;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.CheckIn;
import dev.allot.membership.message.MembershipMessage.FetchView;
import dev.allot.membership.message.MembershipMessage.Knock;
import dev.allot.membership.message.MembershipMessage.Petitions;
import dev.allot.membership.message.Petition;
import dev.allot.routing.RoutingMessage;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.task.Offer;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.view.AccountsRefused;
import dev.allot.view.Amendment;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.JoinTokens;
import dev.allot.view.Member;
import dev.allot.view.OwnUrl;
import dev.allot.view.PlannedStop;
import dev.allot.view.ProbationChange;
import dev.allot.view.StopAmendment;
import dev.allot.view.View;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one way in for what a worker says, from level 7 on. Whatever is not allowed here by name is
 * dropped, so a new kind of message is refused until somebody has thought about it. The shards
 * check what it says of a claim against that claim. See docs/internals/workers.md.
 */
final class WorkerGate {
  private static final int LONGEST_NAME = 255;
  private static final int LONGEST_TROUBLE = 2_000;

  /** Far more than a sound worker sends, as one whose outcome is dropped repeats it for ever. */
  private static final int LONGEST_TEXT = 1 << 20;

  /** A worker of brief tasks offers slots before they are free. */
  private static final int OFFERED_FOR_A_SLOT = 4;

  private static final int MOST_STEPS = 2 * Step.MOST_KEPT;
  private static final int MOST_ACCOUNTS = 10_000;
  private static final int MOST_PETITIONS = 64;
  private static final int MOST_DOUBTED = 64;
  private static final int DOUBTS_A_SECOND = 20;
  private static final long MOST_MEMORY_MB = 1L << 30;
  private static final long TURNED_AWAY_MS = 10_000;

  private final Context context;
  private final Supplier<@Nullable View> views;
  private final @Nullable Credential own;
  private final GateRefusals refusals;
  private final Multiset<PeerId> doubts = HashMultiset.create();
  private long doubtsSinceMs;
  private JoinTokens tokens = JoinTokens.NONE;

  /** {@code own} is this peer's credential, if it joined by token itself. */
  WorkerGate(Context context, Supplier<@Nullable View> views, @Nullable Credential own) {
    this.context = context;
    this.views = views;
    this.own = own;
    refusals = new GateRefusals(context.trace(), "from a worker");
  }

  /**
   * A worker that joined by token speaks with no other, unless that runs on a copy of its folder.
   */
  boolean admits(Credential holder, PeerId id) {
    if (holder.selfMade()) {
      return own == null && !id.joinedByToken();
    }
    if (!id.mayBeOf(holder) || own != null) {
      return id.mayBeOf(holder) && holder.equals(own);
    }
    View view = views.get();
    if (view == null) {
      // Nothing passes meanwhile. Hanging up on a whole zone would have both ends dial again.
      return true;
    }
    tokens = tokens.following(view.poolConfig());
    Member member = view.member(id);
    return tokens.termsOf(holder) != null && (member == null || holder.equals(member.credential()));
  }

  /** Returns as much of the message as is believed, or null. */
  @Nullable Message check(Credential holder, Envelope envelope, boolean wellFormed) {
    if (!wellFormed) {
      refusals.note(envelope);
      return null;
    }
    PeerId from = envelope.from();
    Message message = envelope.body();
    if (!admits(holder, from)) {
      return null;
    }
    if (own != null) {
      return message instanceof MembershipMessage.RollCall
              || message instanceof MembershipMessage.Present
          ? message
          : null;
    }
    View view = views.get();
    Member self = view == null ? null : view.member(from);
    // One that has the pool key joins as any peer does, and may answer others that join.
    if (holder.selfMade() && (self == null || message instanceof Knock)) {
      return message;
    }
    if (view == null) {
      return null;
    }
    // These also come from one that is not a member yet, or is none any more.
    return switch (message) {
      case Knock knock -> knock(holder, from, knock, view);
      case CheckIn checkIn -> onlyIf(isOwn(checkIn.replyTo(), self), checkIn);
      case FetchView fetch -> onlyIf(fetch.workerOnly() && isOwn(fetch.replyTo(), self), fetch);
      case Petitions batch -> isOwn(batch.replyTo(), self) ? petitions(batch, self, view) : null;
      default -> self == null ? null : ofMember(self, message);
    };
  }

  /** Answers go to the sender's id, so only its own certificate can take them at any address. */
  private static boolean isOwn(Address replyTo, @Nullable Member self) {
    return self == null || self.address().equals(replyTo);
  }

  private @Nullable Message ofMember(Member self, Message message) {
    return switch (message) {
      case RoutingMessage.Relay relay -> {
        boolean sound =
            relay.from().equals(self.id()) && !relay.to().joinedByToken() && relay.hops() > 0;
        Message body = sound ? routed(self, relay.body()) : null;
        yield body == null
            ? null
            : new RoutingMessage.Relay(
                relay.from(), relay.to(), Math.min(relay.hops(), Byte.MAX_VALUE), body);
      }
      case RoutingMessage.Ping _, RoutingMessage.Pong _, MembershipMessage.Polled _ -> message;
      case ClockMessage.AskDate ask -> onlyIf(isOwn(ask.replyTo(), self), ask);
      case MembershipMessage.Doubt doubt ->
          onlyIf(doubt.peers().size() <= MOST_DOUBTED && mayDoubt(self.id()), doubt);
      // A late call to its earlier life, whose address this peer has taken.
      case MembershipMessage.RollCall _ -> null;
      // Its answers to what was meant for a voter at its address.
      case MembershipMessage _ when self.credential() == null -> null;
      default -> routed(self, message);
    };
  }

  private @Nullable Message routed(Member self, Message message) {
    boolean allowed =
        switch (message) {
          case RoutingMessage.Nudge _, RoutingMessage.Nudged _ -> true;
          case OwnerMessage news -> mayTell(self, news);
          case CallMessage.Answer answer -> mayAnswer(self, answer.response());
          default -> false;
        };
    if (!allowed) {
      refusals.note(message instanceof CallMessage.Answer answer ? answer.response() : message);
      return null;
    }
    return message instanceof OwnerMessage.Report report ? withinBounds(self, report) : message;
  }

  /** Its outcomes must not be lost for an offer that reaches too far ahead. */
  private static Message withinBounds(Member self, OwnerMessage.Report report) {
    Offer offer = report.offer();
    int most = OFFERED_FOR_A_SLOT * self.slots();
    return offer == null || offer.slots() <= most
        ? report
        : new OwnerMessage.Report(
            report.shard(),
            report.outcomes(),
            report.progress(),
            offer.withSlots(most),
            report.chronic());
  }

  private boolean mayDoubt(PeerId worker) {
    if (context.loop().nowMs() - doubtsSinceMs >= 1_000) {
      doubtsSinceMs = context.loop().nowMs();
      doubts.clear();
    }
    return doubts.add(worker, 1) < DOUBTS_A_SECOND;
  }

  private static boolean mayTell(Member self, OwnerMessage news) {
    return switch (news) {
      case OwnerMessage.Report report ->
          (report.offer() == null || isOwn(self, report.offer()))
              && report.outcomes().stream().allMatch(WorkerGate::isSound)
              && report.progress().stream().allMatch(WorkerGate::isSound);
      case OwnerMessage.Spare spare ->
          spare.vacant() >= 0
              && spare.vacant() <= self.slots()
              && spare.offers().size() <= 2
              && spare.offers().stream()
                  .allMatch(offer -> isOwn(self, offer) && offer.slots() <= self.slots())
              && (spare.trouble() == null || spare.trouble().length() <= LONGEST_TROUBLE);
      case OwnerMessage.Adopt request ->
          request.orphans().stream().allMatch(orphan -> orphan.usedMs() >= 0);
      case OwnerMessage.Noticed _, OwnerMessage.Price _ -> true;
      case OwnerMessage.NeverSent _ -> false;
    };
  }

  private static boolean isOwn(Member self, Offer offer) {
    return offer.worker().equals(self.id())
        && offer.hops() == 0
        && offer.slots() >= 0
        && offer.devices().entrySet().stream()
            .allMatch(kind -> kind.getValue() <= self.devices().getOrDefault(kind.getKey(), 0));
  }

  private static boolean isSound(Outcome outcome) {
    return outcome.meteredMs() >= 0
        && outcome.cpuMs() >= 0
        && Stream.of(outcome.output(), outcome.errors(), outcome.reason())
            .allMatch(text -> text == null || text.length() <= LONGEST_TEXT)
        && (outcome.steps() == null || outcome.steps().size() <= MOST_STEPS)
        && (outcome.files() == null || FileRules.isDigest(outcome.files()))
        && Stream.of(outcome.longOutput(), outcome.longErrors())
            .allMatch(
                stream ->
                    stream == null
                        || stream.digest() == null
                        || FileRules.isDigest(stream.digest()));
  }

  private static boolean isSound(OwnerMessage.Progress progress) {
    return progress.usedMs() >= 0 && progress.speed() >= 0 && progress.pace() >= 0;
  }

  /** The caller takes an answer only from the peer that it asked. */
  private static boolean mayAnswer(Member self, Response response) {
    return switch (response) {
      case Response.Printed _,
          Response.RunTold _,
          Response.SignalsCounted _,
          Response.UseRead _,
          Response.AtRevision _ ->
          true;
      case Response.RunEntered entered -> entered.address().equals(self.address());
      default -> false;
    };
  }

  /** Voters forward petitions in their own name, so only the first can tell whose they are. */
  private Petitions petitions(Petitions batch, @Nullable Member self, View view) {
    List<Petition> allowed =
        batch.petitions().stream()
            .filter(petition -> self != null && mayAsk(self, petition))
            .limit(MOST_PETITIONS)
            .toList();
    return new Petitions(
        batch.pool(),
        batch.ancestry(),
        Math.min(batch.epoch(), view.epoch()),
        batch.replyTo(),
        batch.sentAtMs(),
        allowed);
  }

  private boolean mayAsk(Member self, Petition petition) {
    return switch (petition) {
      case Petition.Plea plea -> plea.member().equals(self.id());
      case Petition.Resignation resignation -> resignation.member().equals(self.id());
      case Petition.Amend amend -> mayAmend(self, amend.amendment());
      default -> refusals.note(petition);
    };
  }

  private boolean mayAmend(Member self, Amendment amendment) {
    List<PeerId> onlySelf = List.of(self.id());
    return switch (amendment) {
      case AccountsRefused refused ->
          refused.member().equals(self.id())
              && refused.accounts().size() <= MOST_ACCOUNTS
              && refused.accounts().stream().allMatch(WorkerGate::isName);
      case ProbationChange change -> change.members().equals(onlySelf);
      case StopAmendment.ReadyToStop ready -> ready.member().equals(self.id());
      case StopAmendment.StartsNothing broken -> broken.member().equals(self.id());
      case OwnUrl _, ConfigAmendment.FileStoreTaken _ -> self.credential() == null;
      // It ends its own trial after a failed start, and calls off no operator's request.
      case StopAmendment.CancelLeave cancel ->
          cancel.peers().equals(onlySelf) && cancel.stamp() == null && self.plannedStop().failing();
      default -> refusals.note(amendment);
    };
  }

  private @Nullable Knock knock(Credential holder, PeerId from, Knock knock, View view) {
    Member peer = knock.peer();
    Petition.Application application = knock.application();
    if (!peer.id().equals(from)
        || !isAsAdmitted(peer, holder)
        || (application != null
            && !(application.member().equals(peer) && application.sinceEpoch() <= view.epoch()))) {
      return null;
    }
    String refusal =
        requireNonNull(tokens.termsOf(holder))
            .bounds()
            .excess(peer.slots(), peer.labels(), peer.devices());
    if (view.roster().at(peer.address()).stream()
        .anyMatch(other -> !other.workerOnly() && other.sound())) {
      refusal = "its address, " + peer.address() + ", is that of a stable peer";
    }
    if (refusal != null) {
      context.send(
          peer.address(),
          from,
          new MembershipMessage.Referral(
              null, TURNED_AWAY_MS, List.of(), "The pool refuses it, as " + refusal + "."));
      return null;
    }
    // A later epoch would have this peer fetch a view from the worker.
    return new Knock(
        peer, knock.pool(), knock.ancestry(), Math.min(knock.epoch(), view.epoch()), application);
  }

  /** It may choose only what describes its machine. With no URL, no client sends it a token. */
  private static boolean isAsAdmitted(Member peer, Credential holder) {
    var plain =
        new Member(
            peer.id(),
            peer.address(),
            holder.disk(),
            peer.slots(),
            peer.labels(),
            peer.zone(),
            Member.State.UP,
            Math.clamp(peer.memoryMb(), 0, MOST_MEMORY_MB),
            peer.host(),
            "",
            false,
            0,
            peer.devices(),
            List.of(),
            false,
            peer.newDisk(),
            0,
            new NodeId(holder.disk()),
            true,
            Member.Probation.NONE,
            peer.release(),
            PlannedStop.none(0),
            null,
            null,
            null,
            holder);
    return peer.equals(plain)
        && peer.labels().size() <= LONGEST_NAME
        && peer.devices().size() <= LONGEST_NAME
        && peer.address().port() > 0
        && peer.address().port() <= Character.MAX_VALUE
        && peer.address().host().matches("[\\w.:%-]+")
        && Stream.concat(
                Stream.of(peer.host(), peer.zone(), peer.address().host(), peer.release().name()),
                peer.devices().keySet().stream())
            .allMatch(WorkerGate::isName);
  }

  private static boolean isName(String text) {
    return text.length() <= LONGEST_NAME && text.chars().noneMatch(Character::isISOControl);
  }

  private static @Nullable Message onlyIf(boolean allowed, Message message) {
    return allowed ? message : null;
  }
}
