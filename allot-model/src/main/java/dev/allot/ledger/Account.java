package dev.allot.ledger;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.allot.lane.Lane;
import org.jspecify.annotations.Nullable;

/** A place where units can be. Every account but the mint belongs to one shard. */
@JsonFormat(shape = JsonFormat.Shape.SCALAR)
public record Account(@JsonValue int code) {
  public static final Account MINT = of(Kind.MINT, 0, 0);

  /** The order is part of the disk format. */
  public enum Kind {
    /** The source of all units, and the one account whose balance is negative. */
    MINT,
    /** A node of the weight tree. The root's holds the shard's undelegated units. */
    LANE,
    /** Holds nothing. Write-offs, and counters of data format 1, pass through it. */
    LOAN,
    /** Out with workers, for a lane's claimed tasks. */
    ESCROW,
    /** Charged to a lane. Nothing leaves it. */
    SPENT
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Account {}

  @SuppressWarnings("EnumOrdinal")
  public static Account of(Kind kind, int shard, int lane) {
    return new Account(lane << 13 | shard << 3 | kind.ordinal());
  }

  public static Account root(int shard) {
    return of(Kind.LANE, shard, Lane.ROOT);
  }

  /** What lanes that have died had spent on the shard. */
  public static Account spentByDead(int shard) {
    return of(Kind.SPENT, shard, Lane.ROOT);
  }

  /** What a refill writes off passes through this, on its way to {@link #spentByDead}. */
  public static Account writtenOff(int shard) {
    return of(Kind.LOAN, shard, Lane.ROOT);
  }

  /** The account that takes this one's place when its lane dies. */
  public Account heir() {
    return kind() == Kind.SPENT ? spentByDead(shard()) : root(shard());
  }

  @SuppressWarnings("EnumOrdinal")
  public Kind kind() {
    return Kind.values()[code & 0x7];
  }

  public int shard() {
    return (code >> 3) & 0x3ff;
  }

  public int lane() {
    return code >> 13;
  }

  /** One shard's accounts differ mostly in their high bits, which a hash table would not see. */
  @Override
  public int hashCode() {
    return code * 0x9e3779b9;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Account account && code == account.code;
  }

  @Override
  public String toString() {
    return kind() + "(shard " + shard() + ", lane " + lane() + ")";
  }
}
