package dev.allot.gateway;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Token;
import dev.allot.env.Context;
import dev.allot.lane.LaneTree;
import dev.allot.membership.Membership;
import dev.allot.task.TaskRules;
import dev.allot.view.Charter;
import dev.allot.view.CharterAmendment;
import dev.allot.view.View;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Changes lanes and tokens through the agreed view, whole or not at all. */
final class CharterEditor {
  private static final long DEADLINE_MS = 8_000;
  private static final long REPEAT_MS = 500;
  private static final int MAX_TOKENS = 5_000;

  private final Context context;
  private final Membership membership;
  private final FreshViews fresh;
  private final Set<Change> pending = new LinkedHashSet<>();

  /** Builds the amendment for the charter as it stands, or throws an {@link ApiException}. */
  private interface Edit {
    CharterAmendment.Revise on(Charter charter, long id);
  }

  CharterEditor(Context context, Membership membership, FreshViews fresh) {
    this.context = context;
    this.membership = membership;
    this.fresh = fresh;
  }

  void setLanes(Lanes lanes, Reply<Lanes> reply) {
    LaneTree.validate(lanes);
    change(
        reply,
        charter -> reply.ok(charter.lanes().toLanes()),
        (charter, id) -> {
          edited(charter, lanes);
          return new CharterAmendment.Revise(charter.revision(), id, lanes, null);
        });
  }

  void previewLanes(Lanes lanes, Reply<Lanes> reply) {
    LaneTree.validate(lanes);
    fresh.then(reply, view -> reply.ok(edited(view.charter(), lanes).toLanes()));
  }

  private static LaneTree edited(Charter charter, Lanes lanes) {
    return charter.lanes().editAsAsked(lanes, charter.mint().mintedMs().size());
  }

  void addToken(String name, String lane, String hash, Reply<Token> reply) {
    String problem = TaskRules.nameProblem("name", name);
    if (problem != null) {
      throw ApiException.invalid(problem);
    }
    change(
        reply,
        _ -> reply.ok(new Token(name, lane, null)),
        (charter, id) -> {
          if (charter.lanes().open(lane) == null) {
            throw ApiException.invalid("lane: there is no lane '" + lane + "'");
          }
          if (charter.tokens().stream().anyMatch(token -> token.name().equals(name))) {
            throw new ApiException(
                ApiError.Code.CONFLICT, "name: there is a token named '" + name + "' already");
          }
          if (charter.tokens().size() >= MAX_TOKENS) {
            throw ApiException.invalid("name: a pool has at most " + MAX_TOKENS + " tokens");
          }
          List<Charter.TeamToken> tokens =
              Stream.concat(
                      charter.tokens().stream(), Stream.of(new Charter.TeamToken(name, lane, hash)))
                  .toList();
          return new CharterAmendment.Revise(charter.revision(), id, null, tokens);
        });
  }

  void revokeToken(String name, Reply<List<Token>> reply) {
    change(
        reply,
        charter -> reply.ok(tokensOf(charter)),
        (charter, id) -> {
          List<Charter.TeamToken> rest =
              charter.tokens().stream().filter(token -> !token.name().equals(name)).toList();
          if (rest.size() == charter.tokens().size()) {
            throw new ApiException(
                ApiError.Code.NOT_FOUND, "name: there is no token named '" + name + "'");
          }
          return new CharterAmendment.Revise(charter.revision(), id, null, rest);
        });
  }

  static List<Token> tokensOf(Charter charter) {
    return charter.tokens().stream()
        .map(token -> new Token(token.name(), token.lane(), null))
        .toList();
  }

  void viewChanged(View view) {
    List.copyOf(pending).forEach(change -> change.follow(view.charter()));
  }

  private void change(Reply<?> reply, Consumer<Charter> onApplied, Edit edit) {
    fresh.then(
        reply,
        view -> {
          Change change = new Change(reply, onApplied, edit, view.charter());
          pending.add(change);
          change.repeat();
        });
  }

  /** One change, proposed again on top of any other that gets in first. */
  private final class Change {
    private final long id = context.random().nextLong();
    private final long deadlineMs = context.loop().nowMs() + DEADLINE_MS;
    private final Reply<?> reply;
    private final Consumer<Charter> onApplied;
    private final Edit edit;
    private CharterAmendment.Revise amendment;

    Change(Reply<?> reply, Consumer<Charter> onApplied, Edit edit, Charter charter) {
      this.reply = reply;
      this.onApplied = onApplied;
      this.edit = edit;
      amendment = edit.on(charter, id);
    }

    void repeat() {
      if (!pending.contains(this)) {
        return;
      }
      if (context.loop().nowMs() >= deadlineMs) {
        giveUp();
        return;
      }
      membership.propose(amendment);
      context.loop().afterMs(REPEAT_MS, this::repeat);
    }

    void follow(Charter charter) {
      long overtakenBy = charter.revision() - amendment.fromRevision();
      if (charter.recentChanges().contains(id)) {
        pending.remove(this);
        onApplied.accept(charter);
      } else if (overtakenBy > charter.recentChanges().size()) {
        giveUp();
      } else if (overtakenBy > 0) {
        rebase(charter);
      }
    }

    private void rebase(Charter charter) {
      try {
        amendment = edit.on(charter, id);
        membership.propose(amendment);
      } catch (ApiException e) {
        pending.remove(this);
        reply.fail(e.error());
      }
    }

    private void giveUp() {
      pending.remove(this);
      reply.fail(
          new ApiError(
              ApiError.Code.UNAVAILABLE,
              "the pool did not agree in time; the change may yet apply, whole"));
    }
  }
}
