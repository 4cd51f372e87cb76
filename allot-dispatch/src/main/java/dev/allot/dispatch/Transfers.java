package dev.allot.dispatch;

import dev.allot.env.PeerId;
import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Currency;
import dev.allot.routing.Router;
import dev.allot.shard.Shard;
import dev.allot.shard.model.ShardRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Carries counters between shards' roots, and repeats each until the receiver has committed it. */
final class Transfers {
  private final Router router;
  private final IntFunction<@Nullable Shard> owned;
  private final Map<Route, DispatchMessage.Transfer> unmerged = new LinkedHashMap<>();

  private record Route(Currency currency, Account from, Account to) {}

  Transfers(Router router, IntFunction<@Nullable Shard> owned) {
    this.router = router;
    this.owned = owned;
  }

  /** A new owner cannot know which of the shard's transfers arrived. */
  void resume(Shard shard) {
    for (ShardRecord.Book book : shard.transfersOut()) {
      book.counters()
          .forEach(counter -> remember(new DispatchMessage.Transfer(book.currency(), counter)));
    }
  }

  void pay(Shard from, Currency currency, int toShard, long units) {

    from.transfer(
        currency,
        toShard,
        units,
        counter -> {
          DispatchMessage.Transfer transfer = new DispatchMessage.Transfer(currency, counter);
          remember(transfer);
          send(transfer);
        });
  }

  void receive(PeerId from, DispatchMessage.Transfer transfer) {
    Shard shard = owned.apply(transfer.counter().to().shard());
    if (shard != null) {
      shard.receiveTransfer(
          transfer.currency(),
          transfer.counter(),
          held -> router.send(from, new DispatchMessage.TransferMerged(transfer.currency(), held)));
    }
  }

  void receive(DispatchMessage.TransferMerged merged) {
    Counter counter = merged.counter();
    unmerged.computeIfPresent(
        new Route(merged.currency(), counter.from(), counter.to()),
        (_, sent) -> sent.counter().total() <= counter.total() ? null : sent);
    Shard giver = owned.apply(counter.from().shard());
    if (giver != null) {
      giver.catchUpWith(merged.currency(), counter);
    }
  }

  void resend() {
    unmerged.keySet().removeIf(route -> owned.apply(route.from().shard()) == null);
    unmerged.values().forEach(this::send);
  }

  private void remember(DispatchMessage.Transfer transfer) {
    unmerged.put(
        new Route(transfer.currency(), transfer.counter().from(), transfer.counter().to()),
        transfer);
  }

  private void send(DispatchMessage.Transfer transfer) {
    router.send(router.ownerOf(transfer.counter().to().shard()), transfer);
  }
}
