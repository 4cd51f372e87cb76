package dev.allot.dispatch;

import java.util.List;

/**
 * The part of each kind of need for which shards may keep slot-time. Far more can wait than the
 * pool could run, and if shards kept for all of it, none would ever have any to give.
 *
 * @param base the slots for which each shard keeps, whatever it needs
 */
record Rations(double base, double running, double waiting) {
  static final Rations IN_FULL = new Rations(1, 1, 1);

  /** Divides a number of slots among the needs, those of running tasks first. */
  static Rations of(List<ShardLoad.Need> needs, double slots) {
    double base = part(slots / 2, needs.size());
    double left = slots - base * needs.size();
    long running = needs.stream().mapToLong(ShardLoad.Need::running).sum();
    long waiting = needs.stream().mapToLong(ShardLoad.Need::waiting).sum();
    return new Rations(base, part(left, running), part(left - (double) running, waiting));
  }

  /** The slots for which a shard with this need may keep. */
  double slots(ShardLoad.Need need) {
    return base + running * (double) need.running() + waiting * (double) need.waiting();
  }

  private static double part(double slots, long needed) {
    return Math.clamp(slots / (double) Math.max(1, needed), 0, 1);
  }
}
