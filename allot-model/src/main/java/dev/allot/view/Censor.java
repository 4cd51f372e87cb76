package dev.allot.view;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a worker that joined by token is told of the configuration: no hash, key or audit entry, and
 * no cordon but its own.
 */
public final class Censor {
  private Censor() {}

  public static PoolConfig censored(PoolConfig all, Member worker) {
    return new PoolConfig(
        all.lanes(),
        all.mint(),
        "",
        censored(all.tokens()),
        all.revision(),
        all.recentChanges(),
        all.retentionMs(),
        own(all.cordons(), worker),
        all.level(),
        List.of(),
        all.restores(),
        all.hasFileStore(),
        null,
        digests(all.wrappedKeysOrNone()),
        all.setbacks());
  }

  public static Stream<ConfigAmendment> censored(ConfigAmendment amendment, Member worker) {
    return switch (amendment) {
      case ConfigAmendment.Minted _,
          ConfigAmendment.Leap _,
          ConfigAmendment.Recovered _,
          ConfigAmendment.FileStoreTaken _ ->
          Stream.of(amendment);
      case ConfigAmendment.BackupRead _ -> Stream.of(new ConfigAmendment.FileStoreTaken());
      case ConfigAmendment.Revised(long from, long id, Revision parts) ->
          Stream.of(
              new ConfigAmendment.Revised(
                  from,
                  id,
                  new Revision(
                      parts.lanes(),
                      parts.tokens() == null ? null : censored(parts.tokens()),
                      null,
                      parts.retentionMs(),
                      parts.cordons() == null ? null : own(parts.cordons(), worker),
                      null,
                      parts.level(),
                      parts.restore(),
                      List.of(),
                      parts.setbacks(),
                      parts.addedTokens() == null ? null : censored(parts.addedTokens()))));
      case ConfigAmendment.KeysWrapped(List<String> before, List<String> after) ->
          Stream.of(new ConfigAmendment.KeysWrapped(digests(before), digests(after)));
      case ConfigAmendment.CordonsMoved(List<Member> cordons) ->
          Stream.of(new ConfigAmendment.CordonsMoved(own(cordons, worker)));
      case ConfigAmendment.AuditNoted _,
          ConfigAmendment.AuditArchived _,
          ConfigAmendment.BackupSaved _,
          ConfigAmendment.BackupsReleased _,
          ConfigAmendment.MintRound _,
          ConfigAmendment.Revise _ ->
          Stream.empty();
    };
  }

  private static List<Member> own(List<Member> cordons, Member worker) {
    return cordons.stream().filter(worker::samePeerAs).toList();
  }

  /** A worker tells teams apart by their tokens' names and lanes, and checks their accounts. */
  private static List<PoolConfig.TeamToken> censored(List<PoolConfig.TeamToken> tokens) {
    return tokens.stream()
        .filter(token -> !token.readOnly() && token.join() == null)
        .map(
            token ->
                new PoolConfig.TeamToken(
                    token.name(), token.lane(), "", true, null, token.account(), true, null))
        .toList();
  }

  /** They tell the worker only that the pool's keys are changing, so that it renews. */
  private static List<String> digests(List<String> wrappedKeys) {
    return wrappedKeys.stream()
        .map(key -> Hashing.sha256().hashUnencodedChars(key).toString())
        .toList();
  }
}
