package dev.allot.gateway.lane;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.codec.Codec;
import dev.allot.env.Context;
import dev.allot.env.Room;
import dev.allot.env.StateFile;
import dev.allot.gateway.call.FreshViews;
import dev.allot.membership.Membership;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import dev.allot.view.View;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gets revisions of the configuration agreed, whole or not at all. */
public final class ConfigEditor {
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
  private PoolConfig latest;

  /**
   * Works out a revision of the configuration as it stands. It may throw an {@link ApiException}.
   */
  public interface Edit {
    void on(PoolConfig poolConfig, Reply<Revision> revision);

    static Edit of(Function<PoolConfig, Revision> edit) {
      return (poolConfig, revision) -> revision.ok(edit.apply(poolConfig));
    }
  }

  /** An edit that a caller asks for. */
  record Guarded(Precondition condition, Edit edit) implements Edit {
    @Override
    public void on(PoolConfig poolConfig, Reply<Revision> revision) {
      condition.check(poolConfig);
      edit.on(poolConfig, revision);
    }
  }

  public ConfigEditor(
      Context context, Membership membership, FreshViews fresh, AuditStamps stamps, View view) {
    this.stamps = stamps;
    this.context = context;
    this.membership = membership;
    this.fresh = fresh;
    this.view = view;
    latest = view.poolConfig();
  }

  /** Answers with a configuration that has the change. */
  public void change(Edit edit, Reply<PoolConfig> reply) {
    fresh.then(
        reply,
        newest -> {
          Change change = new Change(edit, reply);
          pending.add(change);
          change.repeat();
          change.draft(newest.poolConfig());
        });
  }

  public void viewChanged(View next) {
    view = next;
    latest = view.poolConfig();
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
  private static boolean tooLargeForFullDisks(PoolConfig poolConfig, Revision parts) {
    int bytes = Codec.PLAIN.encode(poolConfig.revise(0, parts)).length;
    return Codec.PLAIN.encode(parts).length > MOST_BYTES_ON_FULL_DISKS
        || (bytes > MOST_BYTES_ON_FULL_DISKS
            && bytes > Codec.PLAIN.encode(poolConfig).length + SMALL_GROWTH_BYTES);
  }

  /** One change, worked out again on top of any other that gets in first. */
  private final class Change {
    private final long id = context.random().nextLong();
    private final long deadlineMs = context.loop().nowMs() + DEADLINE_MS;
    private final Edit edit;
    private final Reply<PoolConfig> reply;

    /** Null while it is being worked out. */
    private ConfigAmendment.@Nullable Revised amendment;

    Change(Edit edit, Reply<PoolConfig> reply) {
      this.edit = edit;
      this.reply = reply;
    }

    void draft(PoolConfig poolConfig) {
      amendment = null;
      try {
        edit.on(poolConfig, Reply.of(parts -> drafted(poolConfig, parts), this::fail));
      } catch (ApiException e) {
        fail(e.error());
      }
    }

    private void drafted(PoolConfig poolConfig, Revision draft) {
      Revision parts =
          edit instanceof Guarded asked
              ? ConfigDiff.recorded(poolConfig, draft, stamps.next(asked.condition()))
              : draft;
      Member full = fullDisk();
      if (!tooLargeForFullDisks(poolConfig, parts)) {
        propose(poolConfig, parts);
      } else if (full == null) {
        int bytes =
            Codec.PLAIN.encode(parts).length
                + Codec.PLAIN.encode(poolConfig.revise(0, parts)).length;
        membership.makeRoom(bytes, Reply.of(_ -> propose(poolConfig, parts), this::fail));
      } else {
        fail(
            new ApiError(
                ApiError.Code.UNAVAILABLE,
                "the disk of %s is too full for so large a change, so nothing was changed; free some space there and try again"
                    .formatted(full.name())));
      }
    }

    private void propose(PoolConfig poolConfig, Revision parts) {
      if (pending.contains(this)) {
        amendment =
            new ConfigAmendment.Revised(poolConfig.revision(), id, parts.briefFor(poolConfig));
        if (latest.revision() > poolConfig.revision()) {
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
