package dev.allot.node.http;

import dev.allot.env.SharedSpace;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares the server's memory, connections and turns at the protocol loop among tokens, so that
 * whoever is greedy or slow is the one who waits or is refused. Only for the HTTP thread.
 */
final class Accounts {
  /** A token's further requests wait for one of these to end. */
  private static final int MAX_TURNS = 64;

  /** Each has a space of its own, so that small calls work whatever large ones do. */
  enum Use {
    SMALL(128 << 20),
    LONG_BODIES(128 << 20),
    LONG_REPLIES(256 << 20);

    private final int capacityBytes;

    Use(int capacityBytes) {
      this.capacityBytes = capacityBytes;
    }
  }

  /** For all that has shown no valid token yet. */
  final Account strangers = new Account("");

  private final SharedSpace[] spaces =
      Stream.of(Use.values())
          .map(use -> new SharedSpace(use.capacityBytes))
          .toArray(SharedSpace[]::new);
  private final Map<String, Account> byToken = new HashMap<>(Map.of("", strangers));
  private final Map<Channel, Account> byConnection = new HashMap<>();
  private final IntSupplier mostConnections;

  Accounts(IntSupplier mostConnections) {
    this.mostConnections = mostConnections;
  }

  /** Null unless the token has proved valid, and is still in use. */
  @Nullable Account known(String tokenHash) {
    return byToken.get(tokenHash);
  }

  /** The caller must put the account to use at once. */
  Account of(String validTokenHash) {
    return byToken.computeIfAbsent(validTokenHash, Account::new);
  }

  /** Answers false if that took the place of the stalest connection of the greediest token. */
  boolean opened(Channel connection) {
    boolean room = byConnection.size() < mostConnections.getAsInt();
    if (!room) {
      Comparator<Account> greed = Comparator.comparingInt(account -> account.connections.size());
      Channel stalest = Collections.max(byToken.values(), greed).connections.getFirst();
      closed(stalest);
      var _ = stalest.close();
    }
    byConnection.put(connection, strangers);
    strangers.connections.add(connection);
    connection.closeFuture().addListener(_ -> closed(connection));
    return room;
  }

  private void closed(Channel connection) {
    Account account = byConnection.remove(connection);
    if (account != null) {
      account.connections.remove(connection);
      account.forgetIfUnused();
    }
  }

  /** What one token holds. */
  @SuppressWarnings("EnumOrdinal") // Only as an index.
  final class Account {
    /** Routes whose replies were dropped, and so are not worth calling until there is room. */
    final Set<String> routesShed = new HashSet<>();

    final CallTurns turns = new CallTurns(MAX_TURNS);
    final CallTurns costlyTurns = new CallTurns(1);

    private final String tokenHash;
    private final long[] heldBytes = new long[Use.values().length];
    private final SequencedSet<Channel> connections = new LinkedHashSet<>();

    private Account(String tokenHash) {
      this.tokenHash = tokenHash;
    }

    boolean hasRoom(Use use) {
      return spaces[use.ordinal()].admits(heldBytes[use.ordinal()]);
    }

    /** Counts bytes in, or if negative out. Every request holds some that are {@link Use#SMALL}. */
    void add(Use use, long bytes) {
      heldBytes[use.ordinal()] += bytes;
      spaces[use.ordinal()].add(bytes);
      forgetIfUnused();
    }

    void used(Channel connection) {
      Account former = byConnection.replace(connection, this);
      if (former != null) {
        former.connections.remove(connection);
        connections.add(connection);
        former.forgetIfUnused();
      }
    }

    private void forgetIfUnused() {
      if (!tokenHash.isEmpty() && heldBytes[Use.SMALL.ordinal()] == 0 && connections.isEmpty()) {
        byToken.remove(tokenHash, this);
      }
    }
  }
}
