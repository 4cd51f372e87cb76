package dev.allot.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Lanes;
import dev.allot.lane.LaneTree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The ledger's algebra, and that no history of faults makes a unit. */
class LedgerPropertiesTest {
  private static final int SHARDS = 3;
  private static final LaneTree TREE =
      LaneTree.of(
          new Lanes(
              Map.of(
                  "group", new Lanes.Node(1, null, null, null, Map.of("leaf", Lanes.Node.of(1))))),
          SHARDS);
  private static final int LEAF = requireNonNull(TREE.open("group/leaf")).id();

  @Property(seed = "1")
  void mergeIsCommutativeAssociativeAndIdempotent(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<Counter> a = anyCounters(random);
    List<Counter> b = anyCounters(random);
    List<Counter> c = anyCounters(random);

    assertThat(merge(a, b)).containsExactlyInAnyOrderElementsOf(merge(b, a));
    assertThat(merge(merge(a, b), c)).containsExactlyInAnyOrderElementsOf(merge(a, merge(b, c)));
    assertThat(merge(merge(a, b), b)).containsExactlyInAnyOrderElementsOf(merge(a, b));
  }

  @Property(seed = "2")
  void balancesAreInflowsLessOutflowsOfTheHighestCounters(@ForAll long seed) {
    List<Counter> counters = anyCounters(new SplittableRandom(seed));
    Ledger ledger = ledgerOf(counters);
    Map<List<Account>, Long> highest = new HashMap<>();
    counters.forEach(
        counter ->
            highest.merge(List.of(counter.from(), counter.to()), counter.total(), Math::max));

    for (Account account : ledger.accounts()) {
      long expected = 0;
      for (Map.Entry<List<Account>, Long> edge : highest.entrySet()) {
        expected += edge.getKey().get(1).equals(account) ? edge.getValue() : 0;
        expected -= edge.getKey().get(0).equals(account) ? edge.getValue() : 0;
      }
      assertThat(ledger.balance(account)).isEqualTo(expected);
    }
  }

  @Property(seed = "3", tries = 300)
  void noOrderOfLossRepetitionCrashAndReclaimMakesAUnit(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<Holder> holders = IntStream.range(0, SHARDS).mapToObj(Holder::new).toList();
    List<Counter> inFlight = new ArrayList<>();
    Mint mint = Mint.founding(SHARDS, 1);
    for (int step = 0; step < 300; step++) {
      Holder holder = holders.get(random.nextInt(SHARDS));
      switch (random.nextInt(10)) {
        case 0 -> mint = mint.nextRound(List.of(1L, random.nextLong(5), 0L), 1);
        case 1 -> holder.ledger.merge(mint.counter(holder.shard));
        case 2 -> holder.purse.delegate(random.nextLong(-100, 100) * Purse.DEPOSIT_MS);
        case 3 -> holder.grant();
        case 4 -> holder.settle(random.nextLong(3_000_000));
        case 5 -> holder.settle(0);
        case 6 -> holder.transfer((holder.shard + 1) % SHARDS, random);
        case 7 -> inFlight.addAll(holder.sync());
        case 8 -> holder.crash();
        default -> deliverOne(inFlight, holders, random);
      }
      assertConserved(holders, mint);
    }
  }

  @Test
  void anAccountCannotPayMoreThanItHoldsNorPayItself() {
    Ledger ledger = ledgerOf(List.of(new Counter(Account.MINT, Account.root(0), 5)));

    assertThatThrownBy(() -> ledger.move(Account.root(0), Account.root(1), 6))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> ledger.move(Account.root(0), Account.root(0), 1))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> ledger.move(Account.MINT, Account.root(0), 1))
        .isInstanceOf(IllegalStateException.class);
  }

  /** Messages stay in flight, so each may arrive late, often or never. */
  private static void deliverOne(
      List<Counter> inFlight, List<Holder> holders, RandomGenerator random) {
    if (!inFlight.isEmpty()) {
      Counter counter = inFlight.get(random.nextInt(inFlight.size()));
      holders.get(counter.to().shard()).ledger.merge(counter);
    }
  }

  private static void assertConserved(List<Holder> holders, Mint mint) {
    Ledger merged = new Ledger();
    holders.forEach(holder -> holder.ledger.counters().forEach(merged::merge));
    IntStream.range(0, SHARDS).forEach(shard -> merged.merge(mint.counter(shard)));
    long total = 0;
    for (Account account : merged.accounts()) {
      if (!account.equals(Account.MINT)) {
        assertThat(merged.balance(account)).as("%s", account).isNotNegative();
        total += account.kind() == Account.Kind.ESCROW ? 0 : merged.balance(account);
      }
    }
    total += holders.stream().mapToLong(holder -> holder.claims * Purse.DEPOSIT_MS).sum();
    assertThat(total).isEqualTo(mint.mintedMs().stream().mapToLong(ms -> ms).sum());
  }

  private static List<Counter> anyCounters(RandomGenerator random) {
    List<Counter> counters = new ArrayList<>();
    for (int count = random.nextInt(20); count > 0; count--) {
      int from = random.nextInt(4);
      counters.add(
          new Counter(
              Account.root(from),
              Account.root((from + random.nextInt(1, 4)) % 4),
              random.nextLong(100)));
    }
    return counters;
  }

  private static List<Counter> merge(List<Counter> one, List<Counter> other) {
    Ledger ledger = ledgerOf(one);
    other.forEach(ledger::merge);
    return ledger.counters();
  }

  private static Ledger ledgerOf(List<Counter> counters) {
    Ledger ledger = new Ledger();
    counters.forEach(ledger::merge);
    return ledger;
  }

  /** A shard reduced to its ledger, a count of claims, and a disk. */
  private static final class Holder {
    final int shard;
    final List<Counter> disk = new ArrayList<>();
    Ledger ledger;
    Purse purse;
    long claims;
    long claimsOnDisk;

    Holder(int shard) {
      this.shard = shard;
      crash();
    }

    void crash() {
      ledger = ledgerOf(disk);
      purse = new Purse(ledger, shard, LEAF);
      purse.follow(TREE.lineage(LEAF));
      claims = claimsOnDisk;
    }

    /** Returns the transfers that may now be told. */
    List<Counter> sync() {
      List<Counter> changes = ledger.takeChanges();
      disk.addAll(changes);
      claimsOnDisk = claims;
      return changes.stream()
          .filter(
              counter ->
                  counter.from().equals(Account.root(shard)) && counter.to().shard() != shard)
          .toList();
    }

    void grant() {
      if (purse.canRaise(Purse.DEPOSIT_MS)) {
        purse.deposit(Purse.DEPOSIT_MS);
        claims++;
      }
    }

    /** A charge of nothing is a reclaim. */
    void settle(long charge) {
      if (claims > 0 && purse.settle(Purse.DEPOSIT_MS, charge)) {
        claims--;
      }
    }

    void transfer(int to, RandomGenerator random) {
      ledger.move(
          Account.root(shard),
          Account.root(to),
          random.nextLong(ledger.balance(Account.root(shard)) + 1));
    }
  }
}
