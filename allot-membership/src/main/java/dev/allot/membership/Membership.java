package dev.allot.membership;

import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.consensus.Founding;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.view.Amendment;
import dev.allot.view.AuditStamp;
import dev.allot.view.View;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One incarnation's part in agreeing on views. */
public interface Membership {
  /**
   * Starts to join, to recover the pool, or to wait for its founding.
   *
   * @param member one to ask before the seeds, which a healed split's crowd would overwhelm
   * @param onceWritable whether to wait until the disk has taken a write
   * @param wasMember whether this process has been a member before
   */
  void start(@Nullable Address member, boolean onceWritable, boolean wasMember);

  /** The member, if any, that told this incarnation of its removal. The link to it is open. */
  @Nullable Address dismissedBy();

  void receive(PeerId from, MembershipMessage message);

  /** See {@link dev.allot.env.Network.Listener#refused}. */
  void refused(Address address);

  /** Another part of this peer depends on that member just now, so it is watched more closely. */
  void need(PeerId member);

  /** These stable peers have left this peer without an answer, so the sentinels should look. */
  void doubt(List<PeerId> peers);

  /** Another part heard of a later epoch from that member, which prompts catching up. */
  void heardOf(long epoch, PeerId member);

  /** Founds the pool from the waiting peers in the join list. */
  void found(Founding founding, Reply<View> reply);

  default void found(Lanes lanes, String adminTokenHash, int shards, Reply<View> reply) {
    found(new Founding.OnLanes(lanes, adminTokenHash, shards), reply);
  }

  /** Best effort: the caller watches the views, and asks again if it must. */
  void propose(Amendment amendment);

  /** Has most voters take the room for a change of so many bytes, or fails within a few seconds. */
  void makeRoom(int bytes, Reply<View> reply);

  /** Writes to the disk. If that hangs, this peer has itself suspected, and then removed. */
  void testDisk();

  /**
   * A voter that cannot write cannot vote, and makes quorums harder than if it were dead. So it has
   * itself removed, unless a shard may need what it can still read. It must run no task.
   */
  void stepDownIfUnwritable();

  /** Whether it has asked for that, and still cannot write. */
  boolean steppingDown();

  /** Answers with a view as new as any decided before the call, or fails within a few seconds. */
  void refresh(Reply<View> reply);

  /** Asks to be marked as draining, and keeps asking. */
  void drain();

  /** The same, for a peer that only stops, and is expected back with its disk. */
  void stop();

  /** Asks to be removed as soon as the pool can do without this peer. Its tasks must be over. */
  void leave();

  /** Asks once to be removed, if the view allows it. It is for a grant, which may be taken back. */
  void resign();

  /** Whether some view may name this peer's data folder, even one that it has not heard of. */
  boolean mayBeListed();

  /** The pool that the data folder was in before data format 4, or before it was damaged, or 0. */
  long formerPool();

  /** The pools whose data folder this one is a copy of. Their shards are now this pool's. */
  List<Long> refoundedFrom();

  /** Zero if this peer knows of none. */
  long pool();

  /** Whether the pool has let this incarnation go after a drain, and needs its disk no more. */
  boolean drained();

  /** Whether the pool cannot work without those that are stopping, or cannot decide at all. */
  boolean halting();

  /**
   * False well before the others may remove this peer. It reads the clock, so it is false at once
   * after a long pause.
   */
  boolean inTouch();

  /** For how long that stays true if nothing more is heard. It is not positive once it is false. */
  long inTouchForMs();

  /** Whether one more failure would stop the pool, until its suspects have been removed. */
  boolean strainedBySuspects();

  /** Null while it hears most of the voters. Otherwise no view can tell it who has failed. */
  @Nullable Outlook outlookIfCutOff();

  /** Whether this peer is far slower than its neighbours, and not from its work. */
  boolean slow();

  /** Whether it has been slow, and has yet to earn back all its duties. */
  boolean relieved();

  /** The store has taken this long over a sync. */
  void synced(long tookMs);

  /** What stands between this peer and a working membership, in sentences for an operator. */
  List<String> waitingFor();

  /** The operator's word: recover from the voters' disks that can be heard now. */
  void forceRecovery(boolean confirmed, AuditStamp stamp, Reply<String> whatCouldBeLost);

  /**
   * What a peer knows of the others by itself.
   *
   * @param watched those whose silence it would notice
   * @param silentMs those of them that it no longer hears, each with the time since it last did
   */
  record Outlook(Set<PeerId> watched, Map<PeerId, Long> silentMs) {}

  /** What membership tells the rest of the peer. */
  interface Listener {
    /** A later view that has this incarnation as a member. Epochs may be skipped. */
    void viewChanged(View view);

    /** This incarnation is over. The peer starts a new one, unless it is drained or stopping. */
    void removed();
  }
}
