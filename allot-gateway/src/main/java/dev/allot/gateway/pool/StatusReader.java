package dev.allot.gateway.pool;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.gateway.call.WholeViews;
import dev.allot.lane.Lane;
import dev.allot.membership.rules.PoolRisks;
import dev.allot.routing.Router;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.store.ShardCosts;
import dev.allot.view.Member;
import dev.allot.view.Relief;
import dev.allot.view.ShardOverview;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the pool from this peer's view, the load that its home has heard, and fresh counts. */
public final class StatusReader {
  private static final long LOAD_TIMEOUT_MS = 1_000;
  private static final int MOST_NAMED = 5;

  private final PeerId self;
  private final Router router;
  private final RpcClient rpc;
  private final WholeViews whole;
  private final PeerCalls peers;
  private final LaneCounter counter;

  public StatusReader(
      Context context, Router router, RpcClient rpc, WholeViews whole, PeerCalls peers) {
    this.whole = whole;
    this.peers = peers;
    this.self = context.self();
    this.router = router;
    this.rpc = rpc;
    counter = new LaneCounter(context.loop(), router, rpc);
  }

  public void status(boolean ready, List<String> waitingFor, Reply<PoolStatus> reply) {
    hear(
        loads -> {
          Set<Integer> serving = stillServing(loads.serving(), router.view());
          List<PoolStatus.Lane> heard = lanesOf(router.view(), loads.lanes(), serving);
          counter.recount(
              heard,
              serving,
              counted ->
                  withWidestView(
                      view -> {
                        PeerList list = peers.listOf(view);
                        List<PoolStatus.Lane> lanes = counted.within(view.slots());
                        PoolStatus.Lane all = PoolStatus.Lane.sum("", lanes);
                        reply.ok(
                            new PoolStatus(
                                self.toString(),
                                ready,
                                view.epoch(),
                                view.members().size(),
                                view.slots(),
                                all.running(),
                                lanes,
                                shardsOf(view, serving),
                                Streams.concat(
                                        waitingFor.stream(),
                                        beyondExcerpt(view),
                                        fileStoreOutage(view))
                                    .toList(),
                                all.suspended(),
                                borrowers(heard, lanes),
                                Streams.concat(
                                        loads.troubles().stream(),
                                        slowPeers(view),
                                        relievedPeers(view),
                                        silentPeers(view, loads.troubles()))
                                    .toList(),
                                list.slotsOpen(),
                                list.unavailable(),
                                risksOf(view),
                                new UpgradeProgress(view).unfinished(),
                                list.returned()));
                      }));
        });
  }

  /** Dues come by gossip, and use is counted now. A borrower is over its due by both. */
  private static List<PoolStatus.Borrower> borrowers(
      List<PoolStatus.Lane> heard, List<PoolStatus.Lane> counted) {
    Set<String> over =
        PoolStatus.Borrower.among(heard).stream()
            .map(PoolStatus.Borrower::lane)
            .collect(Collectors.toSet());
    return PoolStatus.Borrower.among(counted).stream()
        .filter(borrower -> over.contains(borrower.lane()))
        .toList();
  }

  /** An owner's last report outlasts the loss of its replicas by some seconds. */
  private static Set<Integer> stillServing(List<Integer> reported, View view) {
    ShardOverview overview = new ShardOverview(view);
    return reported.stream()
        .filter(shard -> view.isExcerpt() || !overview.tooFew(view.shards().set(shard)))
        .collect(Collectors.toSet());
  }

  /** A worker that is cut off must still say so, by the few members that it knows. */
  private void withWidestView(Consumer<View> then) {
    whole.get(Reply.of(then, _ -> then.accept(router.view())));
  }

  /** What is stuck that a stable peer knows by itself, and a worker only from a borrowed view. */
  private Stream<String> beyondExcerpt(View widest) {
    if (widest.isExcerpt()) {
      return Stream.of(
          "This peer is worker-only, and just now knows only part of the pool. Ask a stable peer.");
    }
    return router.view().isExcerpt()
        ? new ShardOverview(widest).waitingFor().stream()
        : Stream.empty();
  }

  /** A peer says so only once a task or its output has needed the store there. */
  private static Stream<String> fileStoreOutage(View view) {
    List<Member> cutOff = view.members().stream().filter(Member::lacksFileStore).toList();
    return cutOff.stream()
        .limit(1)
        .map(
            first ->
                "The file store is out of reach of %d of %d peers, so tasks with files cannot run there, and long output stays on those peers. Check the --file-store and the log of %s (%s)."
                    .formatted(
                        cutOff.size(), view.members().size(), first.host(), first.address()));
  }

  private static List<String> risksOf(View view) {
    return view.isExcerpt()
        ? List.of()
        : Streams.concat(
                new ShardOverview(view).absences().stream(),
                PoolRisks.of(view.roster().stable(), view.voters(), view.shards()).stream(),
                workersWithTheKey(view))
            .toList();
  }

  /** One that shares its machine with a stable peer, as those of `allot up` do, adds no risk. */
  private static Stream<String> workersWithTheKey(View view) {
    Set<String> trusted =
        view.roster().stable().stream().map(Member::host).collect(Collectors.toSet());
    List<String> hosts =
        view.members().stream()
            .filter(
                peer ->
                    peer.workerOnly()
                        && peer.credential() == null
                        && !trusted.contains(peer.host()))
            .map(Member::host)
            .distinct()
            .sorted()
            .toList();
    if (hosts.isEmpty()) {
      return Stream.empty();
    }
    String named = String.join(", ", hosts.subList(0, Math.min(hosts.size(), MOST_NAMED)));
    return Stream.of(
        "The workers on %s hold the pool key, so whoever takes one can administer the pool. Start them with --join-token in place of --key, and then replace the key."
            .formatted(
                hosts.size() > MOST_NAMED
                    ? named + " and " + (hosts.size() - MOST_NAMED) + " more hosts"
                    : named));
  }

  private void hear(Consumer<Response.Loads> then) {
    rpc.ask(
        router.homeOf(self),
        CallMessage.ReadLoad::new,
        LOAD_TIMEOUT_MS,
        response ->
            then.accept(
                response instanceof Response.Loads heard
                    ? heard
                    : new Response.Loads(List.of(), List.of(), List.of())));
  }

  /** Those that gave up their shards for a full disk are among what is stuck. */
  private static Stream<PoolStatus.Trouble> slowPeers(View view) {
    return view.shards().sidelined().stream()
        .filter(peer -> view.shards().room(peer) == Room.AMPLE)
        .map(
            peer ->
                new PoolStatus.Trouble(
                    peer.toString(),
                    requireNonNull(view.member(peer)).host(),
                    "was slow, so other peers keep its part of the task store for a while. If this repeats, check its disk, network and CPU"));
  }

  private static Stream<PoolStatus.Trouble> relievedPeers(View view) {
    return view.roster().stable().stream()
        .filter(Member::relieved)
        .map(
            peer -> {
              Relief relief = requireNonNull(peer.relief());
              String standing =
                  peer.resting()
                      ? "is relieved of its shards and clients, as it "
                      : "gets its shards back one at a time, and has reached %d. It was relieved as it "
                          .formatted(relief.shards());
              return new PoolStatus.Trouble(
                  peer.id().toString(), peer.host(), standing + relief.cause().symptom(), true);
            });
  }

  /** It leaves out those that have said which work made them late. */
  private static Stream<PoolStatus.Trouble> silentPeers(View view, List<PoolStatus.Trouble> told) {
    Set<String> overworked =
        told.stream()
            .filter(trouble -> trouble.what().startsWith(ShardCosts.LATE_FROM_WORK))
            .map(PoolStatus.Trouble::peer)
            .collect(Collectors.toSet());
    return view.members().stream()
        .filter(peer -> peer.silent() && peer.state() == Member.State.UP)
        .filter(peer -> !overworked.contains(peer.id().toString()))
        .map(
            peer ->
                new PoolStatus.Trouble(
                    peer.id().toString(),
                    peer.host(),
                    "loses packets, or has answered late or not at all, so it gets no tasks until it answers steadily. If this lasts, check its network and CPU"));
  }

  /** A removed lane is unknown too, as a silent shard may still hold tasks of it. */
  private static List<PoolStatus.Lane> lanesOf(
      View view, List<PoolStatus.Lane> heard, Set<Integer> serving) {
    Map<String, PoolStatus.Lane> byPath = new LinkedHashMap<>();
    for (PoolStatus.Lane load : heard) {
      byPath.merge(
          load.lane(), load, (one, other) -> PoolStatus.Lane.sum(one.lane(), List.of(one, other)));
    }
    for (Lane leaf : view.poolConfig().lanes().leavesWithin("")) {
      if (!serving.containsAll(leaf.shards())) {
        byPath.put(leaf.path(), PoolStatus.Lane.unknown(leaf.path()));
      }
    }
    return List.copyOf(byPath.values());
  }

  private static List<PoolStatus.Shard> shardsOf(View view, Set<Integer> serving) {
    List<PoolStatus.Shard> shards = new ArrayList<>();
    for (int shard = 0; shard < view.shards().count(); shard++) {
      List<String> replicas =
          view.shards().set(shard).replicas().stream().map(PeerId::toString).toList();
      shards.add(new PoolStatus.Shard(shard, replicas, serving.contains(shard)));
    }
    return shards;
  }
}
