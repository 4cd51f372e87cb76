package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Loop;
import dev.allot.lane.LaneTree;
import dev.allot.shard.Holder;
import dev.allot.shard.Shard;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The holders on this peer's shards, and the clocks of their lanes. */
final class FairOrder {
  private final Loop loop;
  private final Board board;
  private final Map<Integer, LaneClock> clocks = new LinkedHashMap<>();
  private final Map<Shard, List<Contender>> contenders = new LinkedHashMap<>();
  private final Rush rush = new Rush();
  private final Congestion congestion;
  private PoolLoad load;
  private int poolSlots;
  private long tickedAtMs;
  private int widestPeerSlots;

  FairOrder(Loop loop, Board board, View view) {
    this.loop = loop;
    this.board = board;
    congestion = new Congestion(loop.nowMs());
    load = new PoolLoad(view.charter().lanes(), board, congestion);
    widestPeerSlots = widestPeerSlots(view);
    poolSlots = view.slots();
    tickedAtMs = loop.nowMs();
  }

  void add(Shard shard) {
    contenders.put(shard, new ArrayList<>());
  }

  /** Time in which this peer owned nothing is nobody's due. */
  void resume() {
    tickedAtMs = loop.nowMs();
    clocks.clear();
  }

  void remove(Shard shard) {
    contenders.remove(shard);
  }

  void viewChanged(View view) {
    widestPeerSlots = widestPeerSlots(view);
    poolSlots = view.slots();
    LaneTree tree = view.charter().lanes();
    if (tree.version() != load.tree().version()) {
      load = new PoolLoad(tree, board, congestion);
      rush.end();
      contenders.values().forEach(list -> list.forEach(contender -> contender.follow(tree)));
    }
  }

  private static int widestPeerSlots(View view) {
    return view.members().stream().mapToInt(Member::slots).max().orElse(0);
  }

  PoolLoad load() {
    return load;
  }

  /** A shard never drops a holder, so those past the ones known here are new. */
  List<Contender> of(Shard shard) {
    List<Contender> known = requireNonNull(contenders.get(shard));
    if (known.size() < shard.holders().size()) {
      for (Holder holder : shard.holders().stream().skip(known.size()).toList()) {
        LaneClock clock = clocks.computeIfAbsent(holder.lane(), lane -> new LaneClock(lane, load));
        known.add(new Contender(shard, holder, clock, rush, load.tree(), loop.nowMs()));
      }
    }
    return known;
  }

  long neededSlots(Shard shard) {
    return of(shard).stream().mapToLong(contender -> contender.neededSlots(widestPeerSlots)).sum();
  }

  /** Those with tasks that could start, each with its standing brought up to date. */
  List<Contender> waiting() {
    List<Contender> waiting = new ArrayList<>();
    for (Shard shard : contenders.keySet()) {
      boolean writable = shard.writable();
      for (Contender contender : of(shard)) {
        if (writable && contender.holder.waitingTasks() > 0 && !contender.paused) {
          rush.notice(contender.holder.lane(), load, poolSlots, loop.nowMs());
          waiting.add(contender);
        }
      }
    }
    waiting.forEach(contender -> contender.refresh(loop.nowMs()));
    waiting.removeIf(contender -> contender.waitingSlots == 0);
    return waiting;
  }

  /** Call it just after this peer's own report is on the board. */
  void tick() {
    long nowMs = loop.nowMs();
    long elapsedMs = nowMs - tickedAtMs;
    tickedAtMs = nowMs;
    congestion.hear(board.allAsHeard(), poolSlots, nowMs);
    load = new PoolLoad(load.tree(), board, congestion);
    rush.tick(nowMs);
    BitSet held = new BitSet();
    contenders
        .values()
        .forEach(list -> list.forEach(contender -> held.set(contender.holder.lane())));
    clocks.keySet().removeIf(lane -> !held.get(lane));
    clocks.values().forEach(clock -> clock.advance(load, board, nowMs, elapsedMs));
    contenders
        .values()
        .forEach(list -> list.forEach(contender -> contender.tick(nowMs, elapsedMs)));
  }
}
