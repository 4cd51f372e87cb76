package dev.allot.membership.message;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.allot.api.Since;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.view.Amendment;
import dev.allot.view.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request for a change of view. It is soft state: whoever wants the change keeps asking. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Petition {
  /** The accuser, as of that epoch, cannot reach the subject. */
  record Accusation(PeerId accuser, PeerId subject, long epoch, Evidence evidence)
      implements Petition {}

  /** A member that cannot reach some other says that it is there itself, before it is accused. */
  record Presence(PeerId member) implements Petition {}

  /**
   * A watcher's whole word on workers, which replaces its last.
   *
   * @param missing those that it answers for, and does not hear
   * @param refused those of them at whose addresses nothing listens
   * @param visiting those that it hears, although others answer for them
   */
  record Attendance(
      PeerId watcher, long epoch, List<PeerId> missing, List<PeerId> refused, List<PeerId> visiting)
      implements Petition {}

  /** What an accusation rests on, weakest first. */
  enum Evidence {
    /** A neighbour's beats have stopped. */
    SILENT,
    /** The same, of a member that the accuser cannot work without. */
    NEEDED,
    /** Nothing listens at its address. */
    REFUSED
  }

  /**
   * An incarnation asks to be admitted.
   *
   * @param sinceEpoch an epoch before it first asked, which never changes
   * @param ended incumbents that it has found not to be at their addresses
   * @param silent those at whose addresses nothing answers. That it knows of them all proves that
   *     it is their successor, and not a dead incarnation's late request.
   * @param starved as in a {@link Plea}
   * @param rejoins true if its process has been a member before, and so has not restarted
   */
  record Application(
      Member member,
      long sinceEpoch,
      List<PeerId> ended,
      List<PeerId> silent,
      boolean starved,
      @Since(6) @Nullable Boolean rejoins)
      implements Petition {
    public Application(
        Member member, long sinceEpoch, List<PeerId> ended, List<PeerId> silent, boolean starved) {
      this(member, sinceEpoch, ended, silent, starved, null);
    }

    public boolean knowsOf(PeerId incumbent) {
      return ended.contains(incumbent) || silent.contains(incumbent);
    }
  }

  /**
   * A member asks for a state other than the one that it has in that epoch. One whose disk hangs
   * asks to be a suspect, so that it is removed if that lasts.
   *
   * @param stopping it drains only to stop
   * @param steady its neighbours have been answering it
   * @param heardByMost at least more than half of them do
   * @param starved it has lately run late, or seen others do so
   */
  record Plea(
      PeerId member,
      long epoch,
      Member.State state,
      boolean stopping,
      boolean steady,
      boolean heardByMost,
      boolean starved)
      implements Petition {}

  /** A draining member whose tasks are over asks to be removed. */
  record Resignation(PeerId member) implements Petition {}

  /** A change that does not concern membership. */
  record Amend(Amendment amendment) implements Petition {}

  /**
   * Asks for the latest epoch, which a majority of voters must confirm.
   *
   * @param overdue the asker has waited a while, so its link to the proposer may be broken
   */
  record Inquiry(PeerId asker, Address replyTo, long nonce, boolean overdue) implements Petition {}
}
