package dev.allot.shard.backup;

import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Currency;
import dev.allot.ledger.Ledger;
import dev.allot.ledger.Mint;
import dev.allot.shard.model.ShardRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins a restored shard's ledger to its pool's. What the shard held when it was saved may have
 * been spent or given away since. So all that this pool ever gave it counts as spent, and what its
 * lanes and claims held is minted anew.
 *
 * @param border the counters into and out of the shard, as the rest of the pool has them
 * @param lostMs the part of their balance that the backup does not show as spent
 * @param toMintMs what must be minted for the shard's root to hold exactly nothing
 */
record WriteOff(List<Counter> border, long lostMs, long toMintMs) {
  static WriteOff of(int shard, List<ShardRecord> journal, List<Counter> border) {
    Ledger saved = inside(shard, journal);
    long spentMs =
        saved.accounts().stream()
            .filter(account -> account.kind() == Account.Kind.SPENT)
            .mapToLong(saved::balance)
            .sum();
    Ledger given = new Ledger();
    border.forEach(given::merge);
    long givenMs = given.balance(Account.root(shard));
    long lostMs = Math.max(0, givenMs - spentMs);
    return new WriteOff(border, lostMs, lostMs - givenMs - saved.balance(Account.root(shard)));
  }

  /** The journal with that ledger. It has no permits, as the restore's era outdates them all. */
  List<ShardRecord> applyTo(int shard, List<ShardRecord> journal, Mint mint) {
    Ledger ledger = inside(shard, journal);
    border.forEach(ledger::merge);
    ledger.merge(mint.counter(shard));
    for (Counter lost :
        List.of(
            ledger.counter(Account.root(shard), Account.writtenOff(shard)),
            ledger.counter(Account.writtenOff(shard), Account.spentByDead(shard)))) {
      ledger.merge(new Counter(lost.from(), lost.to(), lost.total() + lostMs));
    }
    List<ShardRecord> records = new ArrayList<>();
    for (ShardRecord entry : journal) {
      records.add(
          entry.withBooks(
              records.isEmpty()
                  ? List.of(new ShardRecord.Book(Currency.SLOT_TIME, ledger.counters()))
                  : List.of()));
    }
    return records;
  }

  private static Ledger inside(int shard, List<ShardRecord> journal) {
    Ledger ledger = new Ledger();
    journal.stream()
        .flatMap(entry -> entry.books().stream())
        .filter(book -> book.currency().equals(Currency.SLOT_TIME))
        .flatMap(book -> book.counters().stream())
        .filter(
            counter ->
                !counter.from().equals(Account.MINT)
                    && counter.from().shard() == shard
                    && counter.to().shard() == shard)
        .forEach(ledger::merge);
    return ledger;
  }
}
