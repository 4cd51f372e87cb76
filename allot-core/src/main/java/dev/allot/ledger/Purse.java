package dev.allot.ledger;

import dev.allot.lane.Lane;
import java.util.List;

/**
 * One lane's accounts on one shard, and every way in which units move through them.
 *
 * <pre>
 * root --delegate--> groups --> lane --deposit, top-up--> escrow --charge--> spent
 *   '-----------loan-------------^  ^------refund, reclaim---'
 * </pre>
 */
public final class Purse {
  /** What each slot of a claimed task holds beyond its metered time. It is EEVDF's request. */
  public static final long DEPOSIT_MS = 5_000;

  private final Ledger ledger;
  private final Account root;
  private final Account lane;
  private final Account loan;
  private final Account escrow;
  private final Account spent;
  private List<Account> path = List.of();

  public Purse(Ledger ledger, int shard, int laneId) {
    this.ledger = ledger;
    root = Account.root(shard);
    lane = Account.of(Account.Kind.LANE, shard, laneId);
    loan = Account.of(Account.Kind.LOAN, shard, laneId);
    escrow = Account.of(Account.Kind.ESCROW, shard, laneId);
    spent = Account.of(Account.Kind.SPENT, shard, laneId);
  }

  /** Groups only pass units on, so the path can change at any time. */
  public void follow(List<Lane> lineage) {
    path =
        lineage.stream()
            .map(node -> Account.of(Account.Kind.LANE, root.shard(), node.id()))
            .toList();
  }

  /** The whole deposits that the lane can pay from its own balance. */
  public long deposits() {
    return ledger.balance(lane) / DEPOSIT_MS;
  }

  /** Delegates down the tree, or returns up it, until the lane holds this many deposits. */
  public void holdDeposits(long count) {
    if (deposits() == count) {
      return;
    }
    // Half a deposit of slack absorbs the small differences between metered and charged time.
    long change = count * DEPOSIT_MS + DEPOSIT_MS / 2 - ledger.balance(lane);
    if (change > 0) {
      delegate(Math.min(change, ledger.balance(root)));
    } else {
      giveBack(-change);
    }
  }

  /** Returns the lane's whole balance to the root. */
  public void empty() {
    giveBack(ledger.balance(lane));
  }

  /** Whether the lane's balance, with a loan from the root, covers this much. */
  public boolean canRaise(long units) {
    return ledger.balance(lane) + ledger.balance(root) >= units;
  }

  /** Puts a new task's deposit in escrow, borrowing from the root what the lane lacks. */
  public void deposit(long units) {
    long lacking = Math.max(0, units - ledger.balance(lane));
    ledger.move(root, loan, lacking);
    ledger.move(loan, lane, lacking);
    ledger.move(lane, escrow, units);
  }

  /** Adds to the escrow of running tasks, if the shard has the units. */
  public boolean topUp(long units) {
    if (!canRaise(units)) {
      return false;
    }
    delegate(Math.min(units, ledger.balance(root)));
    ledger.move(lane, escrow, units);
    return true;
  }

  /**
   * Closes an escrow of {@code held} units: charges the lane and takes back the rest. Does nothing
   * and answers false if the charge is more than the shard can raise.
   */
  public boolean settle(long held, long charge) {
    if (charge > held && !topUp(charge - held)) {
      return false;
    }
    ledger.move(escrow, spent, charge);
    ledger.move(escrow, lane, Math.max(0, held - charge));
    return true;
  }

  public long escrowMs() {
    return ledger.balance(escrow);
  }

  public long spentMs() {
    return ledger.balance(spent);
  }

  private void delegate(long units) {
    Account from = root;
    for (Account to : path) {
      ledger.move(from, to, units);
      from = to;
    }
  }

  private void giveBack(long units) {
    for (int depth = path.size() - 1; depth >= 0; depth--) {
      ledger.move(path.get(depth), depth == 0 ? root : path.get(depth - 1), units);
    }
  }
}
