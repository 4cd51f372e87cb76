package dev.allot.ledger;

import dev.allot.lane.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One lane's accounts on one shard, and every way in which units move through them.
 *
 * <pre>
 * root --delegate--> groups --> lane --deposit, top-up--> escrow --charge--> spent
 *  ^ |                           ^-----refund, reclaim-----' ^ |
 *  | '-------------------------- loan -----------------------' |
 *  '------------------------- repayment -----------------------'
 * </pre>
 *
 * Whatever reaches a lane repays its loans first, so it never has both units and debt.
 */
public final class Purse {
  /** What a lane must have for each slot that it runs, to pay for it. It is EEVDF's request. */
  public static final long DEPOSIT_MS = 5_000;

  /** What a worker is given with each slot of a claim, which outlasts a change of owner. */
  public static final long FIRST_ALLOWANCE_MS = 2 * DEPOSIT_MS;

  private final Ledger ledger;
  private final LongSupplier reservedMs;
  private final Account root;
  private final Ledger.Flow deposits;
  private final Ledger.Flow refunds;
  private final Ledger.Flow loans;
  private final Ledger.Flow repayments;
  private final Ledger.Flow charges;
  private final List<Ledger.Flow> down = new ArrayList<>();
  private final List<Ledger.Flow> up = new ArrayList<>();

  public Purse(Ledger ledger, int shard, int laneId) {
    this(ledger, shard, laneId, () -> 0);
  }

  /** It never draws on the root's last {@code reservedMs}. */
  public Purse(Ledger ledger, int shard, int laneId, LongSupplier reservedMs) {
    this.reservedMs = reservedMs;
    this.ledger = ledger;
    root = Account.root(shard);
    Account lane = Account.of(Account.Kind.LANE, shard, laneId);
    Account escrow = Account.of(Account.Kind.ESCROW, shard, laneId);
    deposits = ledger.flow(lane, escrow);
    refunds = ledger.flow(escrow, lane);
    loans = ledger.flow(root, escrow);
    repayments = ledger.flow(escrow, root);
    charges = ledger.flow(escrow, Account.of(Account.Kind.SPENT, shard, laneId));
  }

  /** Groups only pass units on, so the path can change at any time. */
  public void follow(List<Lane> lineage) {
    down.clear();
    up.clear();
    Account above = root;
    for (Lane node : lineage) {
      Account account = Account.of(Account.Kind.LANE, root.shard(), node.id());
      down.add(ledger.flow(above, account));
      up.addFirst(ledger.flow(account, above));
      above = account;
    }
  }

  /** The lane's units, or its debt as a negative number. */
  public long balanceMs() {
    return deposits.sourceBalance() - debtMs();
  }

  public long rootMs() {
    return Math.max(0, loans.sourceBalance() - reservedMs.getAsLong());
  }

  /**
   * Moves units down the tree to the lane, or a negative number up it, as far as the shard's root
   * allows. Answers how many moved.
   */
  public long delegate(long units) {
    if (units == 0) {
      return 0;
    }
    if (units > 0) {
      long given = Math.min(units, rootMs());
      down.forEach(step -> step.move(given));
      repay();
      return given;
    }
    // What the lane has already put in escrow becomes a loan.
    long taken = Math.min(-units, raisableMs());
    long lacking = Math.max(0, taken - deposits.sourceBalance());
    loans.move(lacking);
    refunds.move(lacking);
    up.forEach(step -> step.move(taken));
    return -taken;
  }

  /** Returns all the lane's units to the root. */
  public void empty() {
    delegate(-deposits.sourceBalance());
  }

  public boolean canRaise(long units) {
    return raisableMs() >= units;
  }

  /** The lane's units, with all that the root could lend it. */
  public long raisableMs() {
    return deposits.sourceBalance() + rootMs();
  }

  /** Puts units in escrow, borrowing from the root what the lane lacks. */
  public void deposit(long units) {
    long own = Math.min(units, deposits.sourceBalance());
    deposits.move(own);
    loans.move(units - own);
  }

  /**
   * Closes an escrow of {@code held} units: charges the lane and takes back the rest. Does nothing
   * and answers false if the charge is more than the shard can raise.
   */
  public boolean settle(long held, long charge) {
    if (!canRaise(charge - held)) {
      return false;
    }
    deposit(Math.max(0, charge - held));
    charges.move(charge);
    refunds.move(Math.max(0, held - charge));
    repay();
    return true;
  }

  public long spentMs() {
    return charges.total;
  }

  private long debtMs() {
    return loans.total - repayments.total;
  }

  private void repay() {
    long units = Math.min(debtMs(), deposits.sourceBalance());
    deposits.move(units);
    repayments.move(units);
  }
}
