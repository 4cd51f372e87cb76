package dev.allot.gateway.lane;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.codec.Codec;
import dev.allot.env.Context;
import dev.allot.env.Room;
import dev.allot.env.StateFile;
import dev.allot.gateway.FreshViews;
import dev.allot.membership.Membership;
import dev.allot.view.Charter;
import dev.allot.view.CharterAmendment;
import dev.allot.view.Member;
import dev.allot.view.Revision;
import dev.allot.view.View;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gets revisions of the charter agreed, whole or not at all. */
public final class CharterEditor {
  private static final long DEADLINE_MS = 8_000;
  private static final long REPEAT_MS = 500;

  /** The rest of a state file's room is for the members and the shards. */
  private static final int MOST_BYTES_ON_FULL_DISKS = StateFile.ROOM_BYTES * 3 / 4;

  /** A token or a cordon, for which the files of a large view have room. */
  private static final int SMALL_GROWTH_BYTES = 4 << 10;

  private final Context context;
  private final Membership membership;
  private final FreshViews fresh;
  private final AuditStamps stamps;
  private final Set<Change> pending = new LinkedHashSet<>();
  private View view;
  private Charter latest;

  /** Works out a revision of the charter as it stands. It may throw an {@link ApiException}. */
  public interface Edit {
    void on(Charter charter, Reply<Revision> revision);

    static Edit of(Function<Charter, Revision> edit) {
      return (charter, revision) -> revision.ok(edit.apply(charter));
    }
  }

  /** An edit that a caller asks for. */
  record Guarded(Precondition condition, Edit edit) implements Edit {
    @Override
    public void on(Charter charter, Reply<Revision> revision) {
      condition.check(charter);
      edit.on(charter, revision);
    }
  }

  public CharterEditor(
      Context context, Membership membership, FreshViews fresh, AuditStamps stamps, View view) {
    this.stamps = stamps;
    this.context = context;
    this.membership = membership;
    this.fresh = fresh;
    this.view = view;
    latest = view.charter();
  }

  /** Answers with a charter that has the change. */
  public void change(Edit edit, Reply<Charter> reply) {
    fresh.then(
        reply,
        newest -> {
          Change change = new Change(edit, reply);
          pending.add(change);
          change.repeat();
          change.draft(newest.charter());
        });
  }

  public void viewChanged(View next) {
    view = next;
    latest = view.charter();
    List.copyOf(pending).forEach(Change::follow);
  }

  private @Nullable Member fullDisk() {
    return view.shards().tightDisks().stream()
        .filter(disk -> !disk.room().atLeast(Room.SHORT))
        .findFirst()
        .map(disk -> view.member(disk.member()))
        .orElse(null);
  }

  /** Voters that cannot store a decree, or the view that it makes, can agree on nothing more. */
  private static boolean tooLargeForFullDisks(Charter charter, Revision parts) {
    int bytes = Codec.PLAIN.encode(charter.revise(0, parts)).length;
    return Codec.PLAIN.encode(parts).length > MOST_BYTES_ON_FULL_DISKS
        || (bytes > MOST_BYTES_ON_FULL_DISKS
            && bytes > Codec.PLAIN.encode(charter).length + SMALL_GROWTH_BYTES);
  }

  /** One change, worked out again on top of any other that gets in first. */
  private final class Change {
    private final long id = context.random().nextLong();
    private final long deadlineMs = context.loop().nowMs() + DEADLINE_MS;
    private final Edit edit;
    private final Reply<Charter> reply;

    /** Null while it is being worked out. */
    private CharterAmendment.@Nullable Revised amendment;

    Change(Edit edit, Reply<Charter> reply) {
      this.edit = edit;
      this.reply = reply;
    }

    void draft(Charter charter) {
      amendment = null;
      try {
        edit.on(charter, Reply.of(parts -> drafted(charter, parts), this::fail));
      } catch (ApiException e) {
        fail(e.error());
      }
    }

    private void drafted(Charter charter, Revision draft) {
      Revision parts =
          edit instanceof Guarded asked
              ? CharterDiff.recorded(charter, draft, stamps.next(asked.condition()))
              : draft;
      Member full = fullDisk();
      if (!tooLargeForFullDisks(charter, parts)) {
        propose(charter, parts);
      } else if (full == null) {
        int bytes =
            Codec.PLAIN.encode(parts).length + Codec.PLAIN.encode(charter.revise(0, parts)).length;
        membership.makeRoom(bytes, Reply.of(_ -> propose(charter, parts), this::fail));
      } else {
        fail(
            new ApiError(
                ApiError.Code.UNAVAILABLE,
                "the disk of %s is too full for so large a change, so nothing was changed; free some space there and try again"
                    .formatted(full.name())));
      }
    }

    private void propose(Charter charter, Revision parts) {
      if (pending.contains(this)) {
        amendment = new CharterAmendment.Revised(charter.revision(), id, parts);
        if (latest.revision() > charter.revision()) {
          draft(latest);
        } else {
          membership.propose(amendment);
        }
      }
    }

    void repeat() {
      if (!pending.contains(this)) {
        return;
      }
      if (context.loop().nowMs() >= deadlineMs) {
        giveUp();
        return;
      }
      if (amendment != null) {
        membership.propose(amendment);
      }
      context.loop().afterMs(REPEAT_MS, this::repeat);
    }

    void follow() {
      long overtakenBy = amendment == null ? 0 : latest.revision() - amendment.fromRevision();
      if (latest.recentChanges().contains(id)) {
        pending.remove(this);
        reply.ok(latest);
      } else if (overtakenBy > latest.recentChanges().size()) {
        giveUp();
      } else if (overtakenBy > 0) {
        draft(latest);
      }
    }

    private void giveUp() {
      fail(
          new ApiError(
              ApiError.Code.UNAVAILABLE,
              "the pool did not agree in time; the change may yet apply, whole"));
    }

    private void fail(ApiError error) {
      if (pending.remove(this)) {
        reply.fail(error);
      }
    }
  }
}
