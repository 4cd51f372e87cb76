package dev.allot.shard.state;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Currency;
import dev.allot.ledger.Ledger;
import dev.allot.shard.model.ShardRecord;
import dev.allot.view.PoolConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A shard's ledgers: one of slot-time, and one of permits for each limit. */
public final class ShardLedgers {
  private final int shard;
  private final Map<Currency, Ledger> ledgers = new LinkedHashMap<>();

  ShardLedgers(int shard) {
    this.shard = shard;
  }

  public Ledger ledger(Currency currency) {
    return ledgers.computeIfAbsent(currency, _ -> new Ledger());
  }

  /** The units at the shard's root. */
  public long balance(Currency currency) {
    Ledger ledger = ledgers.get(currency);
    return ledger == null ? 0 : ledger.balance(Account.root(shard));
  }

  /**
   * Takes in what the configuration has minted for this shard, and drops the permits of outdated
   * caps.
   */
  void follow(PoolConfig poolConfig) {
    LaneTree tree = poolConfig.lanes();
    ledger(Currency.SLOT_TIME).merge(poolConfig.mint().counter(shard));
    ledgers.keySet().removeIf(currency -> currency.outdatedBy(tree));
    int shardCount = poolConfig.mint().mintedMs().size();
    for (Lane lane : tree.all()) {
      if (lane.cap() != Lane.NO_CAP && lane.capMint().isAt(shard, lane.id(), shardCount)) {
        ledger(Currency.permitsOf(lane))
            .merge(new Counter(Account.MINT, Account.root(shard), Currency.CAP_PARTS));
      }
    }
  }

  /**
   * A lane's first shard has all its sure-share permits from the start. Most lanes never use them,
   * so they are entered only when needed, which may be done any number of times.
   */
  public void mintSureSharePermits(Lane lane) {
    if (!lane.shards().isEmpty() && lane.shards().getFirst() == shard) {
      ledger(Currency.sureSharePermitsOf(lane))
          .merge(new Counter(Account.MINT, Account.root(shard), Currency.SURE_SHARE_PARTS));
    }
  }

  public long spentByDeadMs() {
    return ledger(Currency.SLOT_TIME).balance(Account.spentByDead(shard));
  }

  /** Closes these lanes' accounts, and answers whether there were any. No unit is made or lost. */
  boolean retire(Set<Integer> lanes) {
    Ledger ledger = ledger(Currency.SLOT_TIME);
    boolean any = ledger.accounts().stream().anyMatch(account -> lanes.contains(account.lane()));
    if (any) {
      ledger.fold(account -> lanes.contains(account.lane()) ? account.heir() : account);
    }
    return any;
  }

  /** All that this shard ever sent to others. */
  public List<ShardRecord.Book> transfersOut() {
    return books(
        ledger ->
            ledger.counters().stream()
                .filter(
                    counter ->
                        counter.from().equals(Account.root(shard)) && counter.to().shard() != shard)
                .toList());
  }

  boolean hasChanges() {
    for (Ledger ledger : ledgers.values()) {
      if (ledger.hasChanges()) {
        return true;
      }
    }
    return false;
  }

  List<ShardRecord.Book> takeChanges() {
    return books(Ledger::takeChanges);
  }

  List<ShardRecord.Book> all() {
    return books(Ledger::counters);
  }

  void merge(ShardRecord.Book book) {
    book.counters().forEach(ledger(book.currency())::merge);
  }

  private List<ShardRecord.Book> books(Function<Ledger, List<Counter>> which) {
    List<ShardRecord.Book> books = new ArrayList<>();
    ledgers.forEach(
        (currency, ledger) -> {
          List<Counter> counters = which.apply(ledger);
          if (!counters.isEmpty()) {
            books.add(new ShardRecord.Book(currency, counters));
          }
        });
    return books;
  }
}
