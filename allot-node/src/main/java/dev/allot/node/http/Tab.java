package dev.allot.node.http;

import dev.allot.node.http.Accounts.Account;
import dev.allot.node.http.Accounts.Use;
import java.util.EnumMap;
import java.util.Map;

/** The memory that one exchange holds, on some token's account. */
final class Tab {
  private final Map<Use, Long> heldBytes = new EnumMap<>(Use.class);
  private Account account;

  Tab(Account account) {
    this.account = account;
  }

  Account account() {
    return account;
  }

  boolean hasRoom(Use use) {
    return account.hasRoom(use);
  }

  void add(Use use, long bytes) {
    heldBytes.merge(use, bytes, Long::sum);
    account.add(use, bytes);
  }

  void release(Use use) {
    Long bytes = heldBytes.remove(use);
    if (bytes != null) {
      account.add(use, -bytes);
    }
  }

  void releaseAll() {
    for (Use use : Use.values()) {
      release(use);
    }
  }

  void moveTo(Account other) {
    heldBytes.forEach(other::add);
    heldBytes.forEach((use, bytes) -> account.add(use, -bytes));
    account = other;
  }
}
