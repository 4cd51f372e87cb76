package dev.allot.replication.host;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.replication.ShardFact;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.storage.StoreKeys;
import dev.allot.replication.term.Site;
import dev.allot.replication.term.Term;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;
import dev.allot.view.View;
import org.jspecify.annotations.Nullable;

/** One shard at this peer, across terms: its replica, and the duty that the view gives. */
final class ReplicaHost {
  private final Site site;
  private final int shard;
  private final GraceClock graceClock = new GraceClock();
  private @Nullable Replica replica;
  private @Nullable Duty duty;
  private @Nullable View view;
  private long term;
  private boolean seated;

  /** The seat of this term was never taken up, or was lost with the disk. */
  private boolean vacant;

  /** A view often arrives just after the new owner's first message, which then need not wait. */
  private @Nullable Early early;

  private record Early(PeerId from, ShardMessage message) {}

  ReplicaHost(Site site, int shard) {
    this.site = site;
    this.shard = shard;
  }

  boolean busy() {
    return seated || duty != null;
  }

  /** Whether the copy, if it could be read, is whole and no older than the last whole set. */
  boolean holdsHistory(ReplicaSet set) {
    if (!site.diskHealth().failing()) {
      site.disk().guard(this::replica);
    }
    return replica != null && replica.whole() && replica.term() >= set.wholeTerm();
  }

  /** Ends the old term. It reads no disk, so a fault cannot leave a shard half moved. */
  void setView(View later) {
    view = later;
    ReplicaSet set = later.shards().set(shard);
    if (set.term() != term) {
      Duty carried = duty == null ? null : duty.carriedInto(later);
      if (carried == null) {
        endDuty();
      }
      duty = carried;
      term = set.term();
      seated = set.seated(site.context().self());
      vacant = false;
    } else if (set.whole() && !seated) {
      endDuty();
    }
  }

  /** Acts on the view that was set. */
  void advance(Member self) {
    View current = requireNonNull(view);
    ReplicaSet set = current.shards().set(shard);
    vacant |= seated && site.diskHealth().failing();
    if (duty != null) {
      duty.viewChanged(current);
    } else if (seated && !vacant) {
      duty().takeSeat();
    } else if (!set.lists(self)) {
      disposeOfCopy(set);
    }
    Early waiting = early;
    if (waiting != null && waiting.message().term() <= term) {
      early = null;
      receive(waiting.from(), waiting.message());
    }
  }

  void receive(PeerId from, ShardMessage message) {
    if (message.term() == term) {
      if (duty != null || !requireNonNull(view).shards().set(shard).whole()) {
        duty().receive(from, message);
      }
    } else if (message.term() > term) {
      site.membership().heardOf(message.term(), from);
      if (message instanceof ShardMessage.Seal || message instanceof ShardMessage.CatchUp) {
        early = new Early(from, message);
      }
    } else if (message instanceof ShardMessage.Append
        || message instanceof ShardMessage.Confirm
        || message instanceof ShardMessage.Seal) {
      Member sender = requireNonNull(view).member(from);
      if (sender != null) {
        site.outbox().post(from, sender.address(), new ShardMessage.Outdated(shard, term), 0);
      }
    }
  }

  void refused(PeerId peer) {
    if (duty != null) {
      duty.refused(peer);
    }
  }

  void tick() {
    if (duty != null) {
      duty.tick(graceClock);
    }
  }

  /** Asks for a new term, if this peer cannot fill its seat in the present one. */
  void renewIfVacant() {
    if (vacant) {
      site.membership().propose(new ShardAmendment.Lacks(shard, term, site.context().self()));
    }
  }

  /** Forgets all that was read from, or meant for, the disk. */
  void diskLost() {
    endDuty();
    replica = null;
    vacant = seated;
  }

  private Duty duty() {
    if (duty == null) {
      duty = new Duty(new Term(site, shard, requireNonNull(view)), replica());
    }
    return duty;
  }

  private void endDuty() {
    Duty ending = duty;
    duty = null;
    if (ending != null) {
      ending.end();
    }
  }

  private Replica replica() {
    if (replica == null) {
      replica = new Replica(site.disk(), new StoreKeys(shard));
    }
    return replica;
  }

  /** A copy can be newer than the view knows, if an operator forced an old view back into use. */
  private void disposeOfCopy(ReplicaSet set) {
    if (site.diskHealth().failing()) {
      return;
    }
    if (replica().term() > set.wholeTerm()) {
      if (!set.whole()) {
        duty().volunteer();
      }
    } else if (set.whole() && replica().drop()) {
      ShardFact.CopyDropped fact = new ShardFact.CopyDropped(shard, term);
      site.disk().afterSync(() -> site.context().trace().observe(site.context().self(), fact));
    }
  }
}
