package dev.allot.membership.spread;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.Briefing;
import dev.allot.membership.message.MembershipMessage.Decided;
import dev.allot.membership.message.MembershipMessage.Dismissed;
import dev.allot.membership.message.MembershipMessage.FetchView;
import dev.allot.membership.message.MembershipMessage.NewerView;
import dev.allot.membership.message.MembershipMessage.WholeView;
import dev.allot.membership.rules.LeaveRules;
import dev.allot.view.AgreedView;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Spreads decided views: decrees flood over the standing links, and whoever missed some fetches. A
 * worker gets {@link Briefings} instead.
 */
public final class ViewFeed {
  /** A heavier decree is only announced, so that a peer gets it once and not once a link. */
  private static final int MAX_FLOODED_WEIGHT = 100;

  private static final int MAX_HISTORY = 128;
  private static final long FETCH_WAIT_MS = 250;
  private static final long FIRST_FETCH_WAIT_MS = 2000;

  /** The flood normally brings a view within this time of any other sign of it. */
  private static final long FLOOD_WAIT_MS = 10;

  private final Self self;
  private final Briefings briefings;
  private final Supplier<List<Member>> neighbours;
  private final BiConsumer<AgreedView, List<Decree>> install;
  private final Deque<Decree> history = new ArrayDeque<>();
  private final Alarm catchUp;
  private @Nullable NewerView rumour;
  private long nextFetchAtMs;

  /** The latest news that came while a fetch was out. */
  private @Nullable NewerView pending;

  public ViewFeed(
      Self self,
      Briefings briefings,
      Supplier<List<Member>> neighbours,
      BiConsumer<AgreedView, List<Decree>> install) {
    this.self = self;
    this.briefings = briefings;
    this.neighbours = neighbours;
    this.install = install;
    catchUp = new Alarm(self, this::followRumour);
  }

  /** Tells the voters of a decree that this peer got chosen. They start the flood. */
  public void announce(Decree decree, Collection<Address> voters) {
    Decided decided = new Decided(List.of(decree), self.address());
    voters.stream().filter(to -> !to.equals(self.address())).forEach(to -> self.send(to, decided));
    receive(decided, voters);
  }

  public void receive(Decided decided) {
    receive(decided, List.of(decided.holder()));
  }

  private void receive(Decided decided, Collection<Address> informed) {
    AgreedView view = self.hasView() ? self.view() : null;
    List<Decree> steps = new ArrayList<>();
    for (Decree decree : decided.decrees()) {
      if (decree.parent() == (view == null ? 0 : view.id())) {
        view = view == null ? AgreedView.founded(decree) : view.next(decree);
        steps.add(decree);
      }
    }
    if (view != null && !steps.isEmpty()) {
      adopt(view, steps, informed);
    } else if (!decided.decrees().isEmpty()) {
      heardOf(decided.decrees().getLast().epoch(), decided.holder());
    }
  }

  public void receive(WholeView whole) {
    if (whole.view().epoch() > self.epoch()) {
      adopt(whole.view(), List.of(), List.of());
    }
  }

  public void receive(Briefing news) {
    if (news.epoch() <= self.epoch()) {
      return;
    }
    if (news.sinceEpoch() > self.epoch()) {
      heardOf(news.epoch(), news.holder());
      return;
    }
    AgreedView view =
        news.sinceEpoch() == 0 ? Briefings.viewOf(news) : Briefings.viewOf(news, self.view());
    if (!self.strangerTo(view.pool(), view.ancestry())) {
      adopt(view, List.of(), List.of());
    }
  }

  /** The answer to the fetch is not taken, and must not hold up the next. */
  public void decline() {
    nextFetchAtMs = 0;
  }

  private void adopt(AgreedView view, List<Decree> steps, Collection<Address> informed) {
    if (self.pool() != 0 && self.pool() != view.pool()) {
      return;
    }
    if (steps.isEmpty()) {
      history.clear();
    }
    history.addAll(steps);
    while (history.size() > MAX_HISTORY) {
      history.removeFirst();
    }
    // Over the links of the old view: they are open, and they reach whoever this one drops.
    boolean light =
        !steps.isEmpty() && steps.stream().mapToInt(Decree::weight).sum() <= MAX_FLOODED_WEIGHT;
    MembershipMessage news =
        light
            ? new Decided(List.copyOf(steps), self.address())
            : new NewerView(view.epoch(), self.address());
    for (Member neighbour : neighbours.get()) {
      if (!informed.contains(neighbour.address())) {
        self.send(neighbour.address(), neighbour.id(), news);
      }
    }
    install.accept(view, steps);
    nextFetchAtMs = 0;
    NewerView missed = pending;
    pending = null;
    if (missed != null && !self.ended()) {
      heardOf(missed.epoch(), missed.holder());
    }
  }

  /** Fetches from the holder if it is ahead, one fetch at a time. */
  public void heardOf(long epoch, Address holder) {
    if (epoch <= self.epoch()) {
      return;
    }
    if (self.nowMs() >= nextFetchAtMs) {
      nextFetchAtMs = self.nowMs() + (self.hasView() ? FETCH_WAIT_MS : FIRST_FETCH_WAIT_MS);
      fetchFrom(holder);
    } else if (pending == null || epoch > pending.epoch()) {
      pending = new NewerView(epoch, holder);
    }
  }

  public void fetchFrom(Address holder) {
    self.send(
        holder,
        new FetchView(
            self.pool(),
            self.ancestry(),
            self.epoch(),
            self.viewId(),
            self.admitted(),
            self.workerOnly(),
            self.address()));
  }

  public void receive(PeerId from, FetchView fetch) {
    if (fetch.epoch() >= self.epoch()) {
      return;
    }
    if (self.workerOnly()) {
      // Its own view is only an excerpt.
      Address voter = self.anyOf(self.view().voters()).address();
      self.send(fetch.replyTo(), from, new NewerView(self.epoch(), voter));
      return;
    }
    Member asker = self.view().member(from);
    if (fetch.admitted() && asker == null) {
      boolean drained = new LeaveRules(self.view()).drained(from);
      self.send(fetch.replyTo(), from, new Dismissed(self.address(), drained));
      return;
    }
    if (fetch.workerOnly()) {
      if (asker != null) {
        self.send(fetch.replyTo(), from, briefings.since(fetch.epoch(), asker));
      }
      return;
    }
    List<Decree> steps =
        history.stream().dropWhile(step -> step.parent() != fetch.viewId()).toList();
    boolean whole = steps.isEmpty() || fetch.epoch() == 0;
    self.send(
        fetch.replyTo(),
        from,
        whole ? new WholeView(self.view()) : new Decided(steps, self.address()));
  }

  /** Fetches from that member, unless the flood comes first and saves a new link. */
  public void heardOfSoon(long epoch, PeerId member) {
    Member holder = epoch > self.epoch() && self.hasView() ? self.view().member(member) : null;
    if (holder != null) {
      rumour = new NewerView(epoch, holder.address());
      catchUp.setWithinMs(FLOOD_WAIT_MS);
    }
  }

  private void followRumour() {
    NewerView news = requireNonNull(rumour);
    heardOf(news.epoch(), news.holder());
  }
}
