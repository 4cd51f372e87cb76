package dev.allot.gateway.pool;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Peers;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.gateway.call.WholeViews;
import dev.allot.gateway.lane.ConfigEditor;
import dev.allot.gateway.lane.Precondition;
import dev.allot.membership.Membership;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import dev.allot.view.Roster;
import dev.allot.view.Seat;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists peers, cordons them, and forgets their disks. */
public final class PeerCalls {
  /**
   * Most workers that are gone never come back. Only a further cordon ends the oldest of theirs.
   */
  static final int MOST_GONE_CORDONED = 1_000;

  private final Loop loop;
  private final WholeViews whole;
  private final Membership membership;
  private final ConfigEditor editor;

  public PeerCalls(Loop loop, WholeViews whole, Membership membership, ConfigEditor editor) {
    this.loop = loop;
    this.whole = whole;
    this.membership = membership;
    this.editor = editor;
  }

  public void list(Reply<Peers> reply) {
    whole.get(reply.mapping(view -> listOf(view).peers()));
  }

  PeerList listOf(View view) {
    return new PeerList(view, membership.outlookIfCutOff(), loop.wallMs());
  }

  /** A peer that is down can be cordoned too, so that it takes no work when it comes back. */
  public void cordon(
      String name, boolean on, Precondition condition, Reply<List<Peers.Peer>> reply) {
    List<Member> named = new ArrayList<>();
    editor.change(
        condition.guard(
            (poolConfig, revision) ->
                whole.then(
                    revision,
                    view -> {
                      named.clear();
                      named.addAll(find(view, name));
                      revision.ok(revision(poolConfig, view.roster(), named, on));
                    })),
        Reply.of(_ -> whole.get(reply.mapping(view -> describe(view, named))), reply::fail));
  }

  /** Declares a disk lost. Nothing then waits for it, and its peer's cordon and listing end. */
  public void forget(String name, Precondition condition, Reply<Boolean> reply) {
    editor.change(
        condition.guard(
            (poolConfig, revision) ->
                whole.then(revision, view -> revision.ok(forgetting(view, name, poolConfig)))),
        reply.mapping(_ -> true));
  }

  private static Revision forgetting(View view, String name, PoolConfig poolConfig) {
    long disk = lostDisk(view, name);
    return Revision.forgetting(
        new Revision.LostDisk(disk, view.epoch()),
        poolConfig.cordons().stream().filter(cordon -> cordon.disk() != disk).toList());
  }

  private static long lostDisk(View view, String name) {
    Stream<Long> ofPeers =
        Stream.concat(known(view), view.stoppedVoters().stream()).map(Member::disk);
    Stream<Long> ofSeats =
        view.shards().sets().stream().flatMap(set -> set.everySeat().stream()).map(Seat::disk);
    long disk =
        Stream.concat(ofPeers, ofSeats)
            .filter(each -> Member.diskName(each).equalsIgnoreCase(name.strip()))
            .findFirst()
            .orElseThrow(
                () ->
                    new ApiException(
                        ApiError.Code.NOT_FOUND,
                        "the pool knows no disk with the id '%s'; `allot status` and `allot peers` give their ids"
                            .formatted(name)));
    Member holder = view.roster().onDisk(disk);
    if (holder != null) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "that disk is in %s, which is still a member; drain that peer, or if it is dead, try again once `allot peers` says so"
              .formatted(holder.name()));
    }
    return disk;
  }

  List<Member> find(View view, String name) {
    return among(known(view), PeerNames.peersOf(name, listOf(view).peers()));
  }

  /** A host's name also stands for the workers that it ran before, as any may come back. */
  List<Member> findWithFormerWorkers(View view, String name) {
    PeerList list = listOf(view);
    List<Peers.Peer> all =
        Stream.concat(
                list.peers().withGone().stream(), view.formerWorkers().stream().map(list::gone))
            .toList();
    return among(
        Stream.concat(known(view), view.formerWorkers().stream()), PeerNames.onOneHost(name, all));
  }

  private static List<Member> among(Stream<Member> peers, List<Peers.Peer> named) {
    Set<String> ids = named.stream().map(Peers.Peer::id).collect(Collectors.toSet());
    return peers.filter(peer -> ids.contains(peer.id().toString())).toList();
  }

  private static Stream<Member> known(View view) {
    return Stream.of(view.members(), view.gone(), view.poolConfig().cordons())
        .flatMap(peers -> peers.stream());
  }

  static Revision revision(PoolConfig poolConfig, Roster roster, List<Member> named, boolean on) {
    List<Member> cordons = new ArrayList<>(poolConfig.cordons());
    for (Member peer : named) {
      cordons.removeIf(peer::samePeerAs);
      if (on) {
        cordons.add(peer);
      }
    }
    List<Member> gone =
        cordons.stream()
            .filter(each -> each.workerOnly() && roster.livesOf(each).isEmpty())
            .toList();
    cordons.removeAll(
        Set.copyOf(gone.subList(0, on ? Math.max(0, gone.size() - MOST_GONE_CORDONED) : 0)));
    return Revision.ofCordons(cordons);
  }

  private List<Peers.Peer> describe(View view, List<Member> named) {
    Set<String> ids =
        known(view)
            .filter(peer -> named.stream().anyMatch(peer::samePeerAs))
            .map(peer -> peer.id().toString())
            .collect(Collectors.toSet());
    return listOf(view).peers().withGone().stream()
        .filter(peer -> ids.contains(peer.id()))
        .toList();
  }
}
