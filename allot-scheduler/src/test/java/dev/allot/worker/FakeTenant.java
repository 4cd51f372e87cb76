package dev.allot.worker;

import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A task whose every property a test sets. */
final class FakeTenant implements Tenant {
  final int lane;
  final int slots;
  final long limitMb;
  Standing standing;
  Urgency urgency;
  Map<String, Integer> devices = Map.of();
  boolean exclusive;
  double speed = 1;
  Runnable onSpeed = () -> {};
  long heldMb;
  long ceilingMb;
  long atCeilingForMs = -1;
  BooleanSupplier settled = () -> heldMb > 0;

  FakeTenant(int lane, int slots, long limitMb, Standing standing, Urgency urgency) {
    this.lane = lane;
    this.slots = slots;
    this.limitMb = limitMb;
    this.standing = standing;
    this.urgency = urgency;
    ceilingMb = limitMb;
  }

  @Override
  public boolean exclusive() {
    return exclusive;
  }

  @Override
  public int lane() {
    return lane;
  }

  @Override
  public int slots() {
    return slots;
  }

  @Override
  public long limitMb() {
    return limitMb;
  }

  @Override
  public Map<String, Integer> devices() {
    return devices;
  }

  @Override
  public boolean slowable() {
    return devices.isEmpty();
  }

  @Override
  public boolean pausable() {
    return true;
  }

  @Override
  public Standing standing() {
    return standing;
  }

  @Override
  public Urgency urgency() {
    return urgency;
  }

  @Override
  public boolean paused() {
    return false;
  }

  @Override
  public double speed() {
    return speed;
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
    return heldMb;
  }

  @Override
  public boolean settled() {
    return settled.getAsBoolean();
  }

  @Override
  public long atCeilingForMs() {
    return atCeilingForMs;
  }

  @Override
  public void setSpeed(double next, int lender) {
    onSpeed.run();
    speed = next;
  }

  @Override
  public long ceilingMb() {
    return ceilingMb;
  }

  @Override
  public void setCeilingMb(long next) {
    ceilingMb = next;
  }
}
