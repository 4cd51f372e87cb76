package dev.allot.workload.load;

import dev.allot.workload.driver.Machines;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/**
 * Picks the peer for a call. Like a client behind a health check, it knows which peers the workload
 * has stopped; of any other trouble it learns by failing. It calls no worker-only peer.
 */
final class CallTargets {
  private static final long SHUN_MICROS = 2_000_000;

  /** The real clients come back to a peer only when all the others have failed them. */
  private static final long LEAVE_MICROS = 60_000_000;

  private static final int DRAWS = 32;
  private static final int COPIES = 3;

  private final Clock clock;
  private final SplittableRandom random;
  private final BitSet down = new BitSet();
  private final BitSet cutOff = new BitSet();
  private final Map<Integer, Long> shunnedUntil = new HashMap<>();
  private final IntPredicate workerOnly;
  private final List<Integer> stable = new ArrayList<>();
  private int peers;

  CallTargets(int peers, IntPredicate workerOnly, Clock clock, SplittableRandom random) {
    this.workerOnly = workerOnly;
    growTo(peers);
    this.clock = clock;
    this.random = random;
  }

  private void growTo(int count) {
    for (; peers < count; peers++) {
      if (!workerOnly.test(peers)) {
        stable.add(peers);
      }
    }
  }

  List<Integer> stable() {
    return stable;
  }

  int count() {
    return peers;
  }

  /** A live peer on either side of a split, so that both sides are asked to accept work. */
  int any() {
    return pick(peer -> true);
  }

  int anyBut(int other) {
    return pick(peer -> peer != other);
  }

  /** A live peer on the larger side of a split. */
  int steady() {
    return pick(this::onLargerSide);
  }

  int onSmallerSide() {
    return pick(peer -> !onLargerSide(peer));
  }

  boolean isSteady(int peer) {
    return !down.get(peer) && onLargerSide(peer);
  }

  /** Whether enough peers are stopped or cut off to hold all three copies of a shard. */
  boolean mayHaveLostShard() {
    return down.cardinality() + cutOff.cardinality() >= COPIES;
  }

  boolean networkIsSplit() {
    return !cutOff.isEmpty();
  }

  void setDown(int peer, boolean isDown) {
    growTo(peer + 1);
    down.set(peer, isDown && !workerOnly.test(peer));
  }

  void setCutOff(List<Machines.Split> splits) {
    cutOff.clear();
    splits.stream()
        .flatMap(split -> split.peers().stream())
        .filter(peer -> !workerOnly.test(peer))
        .forEach(cutOff::set);
  }

  void shun(int peer) {
    shunnedUntil.merge(peer, clock.now() + SHUN_MICROS, Math::max);
  }

  /** The peer has said that it is slow. */
  void leave(int peer) {
    shunnedUntil.put(peer, clock.now() + LEAVE_MICROS);
  }

  void forgive() {
    shunnedUntil.clear();
  }

  boolean onLargerSide(int peer) {
    return cutOff.get(peer) == (2 * cutOff.cardinality() > stable.size());
  }

  /** With no peer that suits it takes any live one, and with none alive any at all. */
  private int pick(IntPredicate suits) {
    for (int draw = 0; draw < DRAWS; draw++) {
      int peer = anyAtAll();
      boolean shunned = shunnedUntil.getOrDefault(peer, Long.MIN_VALUE) > clock.now();
      if (!down.get(peer) && !shunned && suits.test(peer)) {
        return peer;
      }
    }
    int[] live = stable.stream().mapToInt(peer -> peer).filter(peer -> !down.get(peer)).toArray();
    int[] suiting = Arrays.stream(live).filter(suits).toArray();
    int[] choice = suiting.length > 0 ? suiting : live;
    return choice.length > 0 ? choice[random.nextInt(choice.length)] : anyAtAll();
  }

  private int anyAtAll() {
    return stable.get(random.nextInt(stable.size()));
  }
}
