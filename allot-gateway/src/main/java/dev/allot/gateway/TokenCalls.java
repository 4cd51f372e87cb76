package dev.allot.gateway;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.api.Revocation;
import dev.allot.api.Sender;
import dev.allot.api.Token;
import dev.allot.api.WorkerBounds;
import dev.allot.env.Loop;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.lane.ConfigEditor;
import dev.allot.gateway.lane.Precondition;
import dev.allot.gateway.lane.RevisionWatch;
import dev.allot.lane.LaneRules;
import dev.allot.routing.Router;
import dev.allot.task.TaskRules;
import dev.allot.view.JoinTerms;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes, lists, revokes and recognises tokens. */
public final class TokenCalls {
  private static final int MAX_TOKENS = 5_000;
  private static final int LONGEST_BOUNDS = 2_000;

  private final Loop loop;
  private final Router router;
  private final FreshViews fresh;
  private final ConfigEditor editor;
  private final RevisionWatch watch;

  public TokenCalls(
      Loop loop, Router router, FreshViews fresh, ConfigEditor editor, RevisionWatch watch) {
    this.watch = watch;
    this.loop = loop;
    this.router = router;
    this.fresh = fresh;
    this.editor = editor;
  }

  public void list(Reply<List<Token>> reply) {
    fresh.then(reply, view -> reply.ok(tokensOf(view.poolConfig())));
  }

  public void add(Token wanted, String hash, Precondition condition, Reply<Token> reply) {
    add(wanted, hash, null, condition, reply);
  }

  public void addForWorkers(
      Token wanted, String hash, JoinTerms terms, Precondition condition, Reply<Token> reply) {
    if (Boolean.TRUE.equals(wanted.readOnly()) || wanted.account() != null) {
      throw ApiException.invalid("worker: a join token has neither read_only nor an account");
    }
    WorkerBounds bounds = terms.bounds();
    if (bounds.slots() != null
        && (bounds.slots() < 1 || bounds.slots() > WorkerBounds.MOST_SLOTS)) {
      throw ApiException.invalid("worker.slots: must be from 1 to " + WorkerBounds.MOST_SLOTS);
    }
    if (bounds.describe().length() > LONGEST_BOUNDS
        || bounds.devices().values().stream().anyMatch(count -> count < 1)) {
      throw ApiException.invalid(
          "worker: its labels and devices take at most %d characters, and each count is at least 1"
              .formatted(LONGEST_BOUNDS));
    }
    add(wanted, hash, terms, condition, reply);
  }

  private void add(
      Token wanted,
      String hash,
      @Nullable JoinTerms join,
      Precondition condition,
      Reply<Token> reply) {
    String problem = TaskRules.nameProblem("name", wanted.name());
    if (problem != null) {
      throw ApiException.invalid(problem);
    }
    boolean readOnly = Boolean.TRUE.equals(wanted.readOnly());
    if (wanted.lane().isEmpty() && !readOnly && join == null) {
      throw ApiException.invalid("lane: missing; only a read-only token can be for the whole pool");
    }
    if (wanted.name().equals(Sender.ADMIN.name())) {
      throw ApiException.invalid("name: '" + wanted.name() + "' stands for the admin token");
    }
    if (wanted.name().equals(Sender.OPERATOR)) {
      throw ApiException.invalid("name: '" + wanted.name() + "' stands for the pool key");
    }
    checkAccount(wanted.account(), readOnly);
    var token =
        new PoolConfig.TeamToken(
            wanted.name(),
            wanted.lane(),
            hash,
            readOnly,
            wanted.expiresAtMs(),
            wanted.account(),
            true,
            join);
    editor.change(
        condition.guard(ConfigEditor.Edit.of(poolConfig -> withToken(poolConfig, token))),
        reply.mapping(_ -> describe(token)));
  }

  private static void checkAccount(@Nullable String account, boolean readOnly) {
    if (account == null) {
      return;
    }
    if (!LaneRules.isAccountName(account) || account.equals("root")) {
      throw ApiException.invalid("account: must be the name of a Unix account other than root");
    }
    if (readOnly) {
      throw ApiException.invalid("account: a read-only token has no tasks to run under one");
    }
  }

  private static Revision withToken(PoolConfig poolConfig, PoolConfig.TeamToken token) {

    if (!token.lane().isEmpty() && poolConfig.lanes().open(token.lane()) == null) {
      throw ApiException.invalid("lane: there is no lane '" + token.lane() + "'");
    }
    if (poolConfig.tokens().stream().anyMatch(other -> other.name().equals(token.name()))) {
      throw new ApiException(
          ApiError.Code.CONFLICT, "name: there is a token named '" + token.name() + "' already");
    }
    if (poolConfig.tokens().size() >= MAX_TOKENS) {
      throw ApiException.invalid("name: a pool has at most " + MAX_TOKENS + " tokens");
    }
    return Revision.ofTokens(
        Stream.concat(poolConfig.tokens().stream(), Stream.of(token)).toList());
  }

  public void revoke(String name, Precondition condition, Reply<Revocation> reply) {
    editor.change(
        condition.guard(ConfigEditor.Edit.of(poolConfig -> without(poolConfig, name))),
        watch.holding(reply.mapping(TokenCalls::revocation)));
  }

  private static Revision without(PoolConfig poolConfig, String name) {
    List<PoolConfig.TeamToken> rest =
        poolConfig.tokens().stream().filter(token -> !token.name().equals(name)).toList();
    if (rest.size() == poolConfig.tokens().size()) {
      String hint =
          name.equals("admin") ? "; `allot token replace-admin` ends the admin token" : "";
      throw new ApiException(
          ApiError.Code.NOT_FOUND, "name: there is no token named '" + name + "'" + hint);
    }
    return Revision.ofTokens(rest);
  }

  public void replaceAdmin(String hash, Precondition condition, Reply<Revocation> reply) {
    editor.change(
        condition.guard(ConfigEditor.Edit.of(_ -> Revision.ofAdminToken(hash))),
        watch.holding(reply.mapping(TokenCalls::revocation)));
  }

  private static Revocation revocation(RevisionWatch.Spread spread) {
    return new Revocation(tokensOf(spread.poolConfig()), spread.silentPeers());
  }

  /** Answers with the part of the pool that a token allows. One made a moment ago works too. */
  public void admit(String hash, PoolApi pool, Reply<PoolApi> reply) {
    PoolConfig known = router.view().poolConfig();
    if (known.token(hash) != null) {
      reply.ok(allowed(known, hash, pool));
    } else {
      // If the voters cannot be asked, this fails as unavailable, so the client tries another peer.
      fresh.then(reply, view -> reply.ok(allowed(view.poolConfig(), hash, pool)));
    }
  }

  private PoolApi allowed(PoolConfig poolConfig, String hash, PoolApi pool) {
    if (poolConfig.adminTokenHash().equals(hash)) {
      return pool.onlyIf(Precondition.adminIs(hash));
    }
    PoolConfig.TeamToken token = valid(poolConfig, hash);
    return new TeamApi(
        pool.onlyIf(new Precondition.Named(later -> checkChange(later, hash), token.name())),
        token.lane(),
        token.readOnly(),
        new Sender(token.name(), token.account()),
        poolConfig.awaitsResume());
  }

  private void checkChange(PoolConfig poolConfig, String hash) {
    var _ = valid(poolConfig, hash);
    if (poolConfig.awaitsResume()) {
      throw new ApiException(TeamApi.SUSPENDED);
    }
  }

  private PoolConfig.TeamToken valid(PoolConfig poolConfig, String hash) {
    PoolConfig.TeamToken token = poolConfig.token(hash);
    if (token == null) {
      throw new ApiException(
          ApiError.Code.UNAUTHORIZED,
          "Authorization: the token is wrong, or was revoked or replaced, or its lane was removed");
    }
    if (token.expiredAt(loop.wallMs())) {
      throw new ApiException(
          ApiError.Code.UNAUTHORIZED,
          "Authorization: the token '" + token.name() + "' has expired");
    }
    return token;
  }

  static List<Token> tokensOf(PoolConfig poolConfig) {
    return poolConfig.tokens().stream().map(TokenCalls::describe).toList();
  }

  private static Token describe(PoolConfig.TeamToken token) {
    return new Token(
        token.name(),
        token.lane(),
        null,
        token.readOnly() ? true : null,
        token.expiresAtMs(),
        token.account(),
        token.join() == null ? null : token.join().bounds());
  }
}
