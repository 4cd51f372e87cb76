package dev.allot.gateway.pool;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.AuditAction;
import dev.allot.api.Reply;
import dev.allot.env.Credential;
import dev.allot.env.PeerId;
import dev.allot.gateway.call.CallNotes;
import dev.allot.gateway.call.WholeViews;
import dev.allot.gateway.lane.ConfigEditor;
import dev.allot.gateway.lane.Precondition;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.view.AuditStamp;
import dev.allot.view.JoinTerms;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import dev.allot.view.View;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drains workers, which serve no API of their own, and revokes those that joined by token. */
public record WorkerCalls(
    WholeViews whole, PeerCalls peers, ConfigEditor editor, RpcClient rpc, CallNotes notes) {
  private static final long TIMEOUT_MS = 2_000;
  private static final int MOST_REVOKED = 10_000;
  private static final Pattern TOKEN_WORKER_ID = Pattern.compile("[89a-f][0-9a-f]{15}");

  /** Answers with the workers' join tokens. One that has long gone is known only by an id. */
  public void revoke(String name, Precondition condition, Reply<List<String>> reply) {
    Set<String> tokens = new TreeSet<>();
    editor.change(
        condition.guard(
            (poolConfig, revision) ->
                whole.then(
                    revision,
                    view -> {
                      List<Credential> named = named(view, name);
                      named.forEach(credential -> tokens.add(credential.token()));
                      revision.ok(
                          Revision.ofTokens(
                              poolConfig.tokens().stream()
                                  .map(token -> revoking(token, named))
                                  .toList()));
                    })),
        reply.mapping(_ -> List.copyOf(tokens)));
  }

  private static PoolConfig.TeamToken revoking(PoolConfig.TeamToken token, List<Credential> named) {
    JoinTerms terms = token.join();
    if (terms == null) {
      return token;
    }
    long serial = JoinTerms.serialOf(token.hash());
    JoinTerms next =
        terms.revoking(
            named.stream().filter(each -> each.serial() == serial).map(Credential::disk).toList());
    if (next.revoked().size() > MOST_REVOKED) {
      throw ApiException.invalid(
          "peer: too many workers of the token '%s' were revoked; revoke the token itself"
              .formatted(token.name()));
    }
    return token.joining(next);
  }

  public void drain(String name, @Nullable Long withinMs, AuditStamp stamp, Reply<Boolean> reply) {
    whole.then(
        reply,
        view -> {
          List<Member> named =
              peers.find(view, name).stream().filter(each -> view.gates(each.id())).toList();
          if (named.size() != 1) {
            throw ApiException.invalid(
                "peer: '%s' names %d running workers; give one's id".formatted(name, named.size()));
          }
          Member worker = named.getFirst();
          rpc.ask(
              worker.id(),
              call -> new CallMessage.Drain(call, withinMs),
              TIMEOUT_MS,
              answer -> {
                if (answer instanceof Response.RunTold) {
                  notes.ofPool(stamp, AuditAction.PEER_DRAIN, worker.host());
                  reply.ok(true);
                } else {
                  reply.fail(
                      new ApiError(ApiError.Code.UNAVAILABLE, worker.name() + " did not answer"));
                }
              });
        });
  }

  private List<Credential> named(View view, String name) {
    PeerId id =
        TOKEN_WORKER_ID.matcher(name).matches()
            ? new PeerId(HexFormat.fromHexDigitsToLong(name))
            : null;
    if (id != null
        && view.level() >= 8
        && Stream.concat(view.members().stream(), view.formerWorkers().stream())
            .noneMatch(each -> each.id().equals(id))) {
      // The view has forgotten it, so it may be of any token.
      return view.poolConfig().joinTokens().stream()
          .map(
              token ->
                  new Credential(token.name(), JoinTerms.serialOf(token.hash()), "", id.place()))
          .toList();
    }
    List<Credential> workers =
        peers.findWithFormerWorkers(view, name).stream()
            .map(Member::credential)
            .filter(Objects::nonNull)
            .toList();
    if (workers.isEmpty()) {
      throw ApiException.invalid(
          "peer: '%s' did not join by token, and has the pool key".formatted(name));
    }
    return workers;
  }
}
