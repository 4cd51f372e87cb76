package dev.allot.worker;

import dev.allot.task.Bid;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.view.Member;
import java.util.Map;

/** A task that a decider has only asked about, as it would stand on this peer. */
record Prospect(Bid bid, int slots, long limitMb) implements Tenant {
  Prospect(Bid bid, Member self) {
    this(bid, bid.shape().slotsOn(self), bid.shape().limitMb(self.memoryMb(), self.slots()));
  }

  @Override
  public int lane() {
    return bid.lane();
  }

  @Override
  public Map<String, Integer> devices() {
    return bid.shape().devices();
  }

  @Override
  public boolean exclusive() {
    return bid.shape().exclusive();
  }

  @Override
  public boolean slowable() {
    return !bid.guaranteed();
  }

  @Override
  public boolean pausable() {
    return !bid.shape().neverSlowed();
  }

  @Override
  public Standing standing() {
    return new Standing(1, bid.guaranteed(), bid.modest()).usually(bid.usualMs());
  }

  @Override
  public Urgency urgency() {
    return Urgency.INSISTS;
  }

  @Override
  public boolean paused() {
    return false;
  }

  @Override
  public double speed() {
    return 0;
  }

  @Override
  public long doneMs() {
    return 0;
  }

  @Override
  public boolean invited() {
    return false;
  }

  @Override
  public long heldMb() {
    return 0;
  }

  @Override
  public boolean settled() {
    return false;
  }

  @Override
  public long atCeilingForMs() {
    return -1;
  }

  @Override
  public void setSpeed(double speed, int lender) {}

  @Override
  public long ceilingMb() {
    return limitMb;
  }

  @Override
  public void setCeilingMb(long ceilingMb) {}

  @Override
  public boolean inGang() {
    return bid.shape().isGang();
  }

  /** A lane's decider may put one wish in place of another, but a gang keeps its turn. */
  boolean succeeds(Prospect other) {
    return lane() == other.lane() && (!other.inGang() || bid.shape().equals(other.bid.shape()));
  }
}
