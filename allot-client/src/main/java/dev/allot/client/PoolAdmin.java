package dev.allot.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.Lanes;
import dev.allot.api.NewAdminToken;
import dev.allot.api.Pause;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Resume;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Times;
import dev.allot.api.Token;
import dev.allot.api.Upgrade;
import dev.allot.api.WorkerBounds;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An operator's calls: founding, tokens and repairs. They fail over as the others do. */
public final class PoolAdmin {
  private record Tokens(List<Token> tokens) {}

  private record Changed(List<Peers.Peer> peers) {}

  private record Keys(List<String> keys) {}

  private record Recovery(
      @Nullable Integer shard, boolean confirm, @Nullable String peer, @Nullable Long epoch) {}

  private record NewToken(
      String name,
      @Nullable String lane,
      boolean readOnly,
      @Nullable String expiresIn,
      @Nullable String account,
      @Nullable WorkerBounds worker) {}

  private final Failover failover;

  PoolAdmin(Failover failover) {
    this.failover = failover;
  }

  /** Founds the pool and returns its admin token. The client's token must be the operator's. */
  public String found(Lanes lanes) {
    return failover.sendOnceListening(Call.post("/v1/init", lanes)).body().path("token").asText();
  }

  public PoolBackups backups() {
    return new PoolBackups(failover);
  }

  public List<Token> tokens() {
    return failover.send(Call.get("/v1/tokens")).as(Tokens.class).tokens();
  }

  /**
   * Makes a token for a lane and those under it. If the reply is lost, the resend meets a conflict;
   * revoke the name and make it again.
   */
  public Token createToken(String name, String lane) {
    return createToken(name, lane, false, null);
  }

  /**
   * The same, for a token that may be read-only, or expire. A read-only one needs no lane, and then
   * sees the whole pool and its metrics.
   */
  public Token createToken(
      String name, @Nullable String lane, boolean readOnly, @Nullable Duration lifetime) {
    return createToken(name, lane, readOnly, lifetime, null);
  }

  /** The same, for a person's token: its tasks run under the account, on peers that allow it. */
  public Token createToken(
      String name,
      @Nullable String lane,
      boolean readOnly,
      @Nullable Duration lifetime,
      @Nullable String account) {
    var body =
        new NewToken(
            name,
            lane,
            readOnly,
            lifetime == null ? null : Times.format(lifetime.toMillis()),
            account,
            null);
    return failover.change(Call.post("/v1/tokens", body)).as(Token.class);
  }

  /**
   * Makes a token with which workers join. They run only the lane's tasks, or all if it is null.
   */
  public Token createJoinToken(
      String name, @Nullable String lane, WorkerBounds bounds, @Nullable Duration lifetime) {
    var body =
        new NewToken(
            name,
            lane,
            false,
            lifetime == null ? null : Times.format(lifetime.toMillis()),
            null,
            bounds);
    return failover.change(Call.post("/v1/tokens", body)).as(Token.class);
  }

  /** Ends the credential of a worker that joined by token. Returns the name of that token. */
  public List<String> revokeWorker(String peer) {
    return failover
        .change(Call.delete("/v1/workers/" + Call.escape(peer)))
        .body()
        .path("join_tokens")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  /** As {@link #drain(Duration)}, for a worker that joined by token. Any peer passes it on. */
  public void drainWorker(String peer, @Nullable Duration within) {
    failover.send(
        Call.post("/v1/workers/" + Call.escape(peer) + "/drain", Map.of())
            .with("within", within == null ? null : within.toMillis() + "ms"));
  }

  /**
   * Ends the admin token and returns a new one. If the reply is lost, call it again with the
   * operator's token.
   */
  public String replaceAdminToken() {
    return newAdminToken().token();
  }

  /** As {@link #replaceAdminToken}, and also names the members that did not confirm it. */
  public NewAdminToken newAdminToken() {
    JsonNode body = failover.change(Call.post("/v1/admin-token", Map.of())).body();
    return new NewAdminToken(body.path("token").asText(), silentPeers(body));
  }

  /** As {@link AllotClient#setLanes}, and even removes lanes that have tasks or tokens. */
  public Lanes forceLanes(Lanes lanes) {
    return failover.change(Call.put("/v1/lanes", lanes).with("force", true)).as(Lanes.class);
  }

  /** Answers as {@link #forceLanes} would, and changes nothing. */
  public Lanes previewForcedLanes(Lanes lanes) {
    return failover.send(Call.post("/v1/lanes/preview", lanes).with("force", true)).as(Lanes.class);
  }

  /** Returns the hosts of the members that did not confirm it. */
  public List<String> revokeToken(String name) {
    return silentPeers(failover.change(Call.delete("/v1/tokens/" + Call.escape(name))).body());
  }

  private static List<String> silentPeers(JsonNode answer) {
    return answer.path("silent_peers").valueStream().map(JsonNode::asText).toList();
  }

  /**
   * Gives the operator's word for a shard or, if that is null, for membership. Returns what could
   * be lost, and acts only if confirmed.
   */
  public String recover(@Nullable Integer shard, boolean confirm) {
    Supplier<Call> call =
        () -> {
          PoolStatus seen = confirm ? status() : null;
          return Call.post(
              "/v1/recover",
              seen == null
                  ? new Recovery(shard, false, null, null)
                  : new Recovery(shard, true, seen.peer(), seen.epoch()));
        };
    return failover.sendAsRead(call).body().path("message").asText();
  }

  /** How the pool has gone back in time, if it waits for {@link #resume}. */
  public Pause pause() {
    return failover.send(Call.get("/v1/resume")).as(Pause.class);
  }

  /**
   * Lets the pool start tasks again. It is a conflict if it has gone back further than was seen.
   */
  public void resume(Resume wanted) {
    var _ = failover.change(Call.post("/v1/resume", wanted));
  }

  private PoolStatus status() {
    return failover.send(Call.get("/v1/status")).as(PoolStatus.class);
  }

  /**
   * Keeps new tasks from a peer, also after it restarts, and returns the peers that the name stood
   * for. It may be a host, id, address or URL, and a host stands for all its peers.
   */
  public List<Peers.Peer> cordon(String peer) {
    return failover.change(Call.post("/v1/cordon", Map.of("peer", peer))).as(Changed.class).peers();
  }

  /** Declares the disk with this id lost, so that no shard waits for it. */
  public void forget(String disk) {
    var _ = failover.change(Call.post("/v1/forget", Map.of("disk", disk)));
  }

  public List<Peers.Peer> uncordon(String peer) {
    return failover
        .change(Call.post("/v1/uncordon", Map.of("peer", peer)))
        .as(Changed.class)
        .peers();
  }

  /** The peers' releases, and the level that they have agreed on. */
  public Upgrade upgrade() {
    return failover.send(Call.get("/v1/upgrade")).as(Upgrade.class);
  }

  /** Raises the agreed level, after which no peer can go back. Every member must speak it. */
  public Upgrade finishUpgrade() {
    return failover.change(Call.post("/v1/upgrade/finish", Map.of())).as(Upgrade.class);
  }

  /**
   * Has peers finish their tasks and exit, as many at once as the pool can spare, for their service
   * managers to start them again. It returns at once, and {@link #stops} tells how far they are.
   */
  public Stops restart(StopRequest request) {
    return planStops("/v1/restart", request);
  }

  /** As {@link #restart}, but they stay down. {@link StopRequest#ALL} stops the whole pool. */
  public Stops stop(StopRequest request) {
    return planStops("/v1/stop", request);
  }

  /**
   * Calls off the stops that are not yet granted, and stops waiting for the peers that are away.
   */
  public Stops cancelStops(StopRequest request) {
    return planStops("/v1/stops/cancel", request);
  }

  public Stops stops() {
    return failover.send(Call.get("/v1/stops")).as(Stops.class);
  }

  /** Only that of the peer with this disk, which itself answers until it exits. */
  public Stops stopOf(String disk) {
    return failover.send(Call.get("/v1/stops").with("disk", disk)).as(Stops.class);
  }

  private Stops planStops(String path, StopRequest request) {
    StopRequest repeatable = request.epoch() == null ? request.asOf(stops().epoch()) : request;
    return failover.send(Call.post(path, repeatable)).as(Stops.class);
  }

  /** The ids of the pool keys that the answering peer accepts. It uses the first. */
  public List<String> keys() {
    return failover.send(Call.get("/v1/keys")).as(Keys.class).keys();
  }

  /** The same for a worker, from level 7 on. It fails unless the one with this id answers. */
  public List<String> keysOfWorker(String id) {
    return failover.send(Call.get("/v1/keys").with("peer", id)).as(Keys.class).keys();
  }

  /**
   * Asks a peer to leave. The client must have that peer's URL alone, so that no other is asked.
   */
  public void drain() {
    drain(null);
  }

  /** With a limit, the peer stops the tasks that would outlast it, and they run again elsewhere. */
  public void drain(@Nullable Duration within) {
    if (!failover.hasOnePeer()) {
      throw new IllegalStateException("drain needs the URL of one peer, the one that is to leave");
    }
    failover.send(
        Call.post("/v1/drain", Map.of("peer", status().peer()))
            .with("within", within == null ? null : within.toMillis() + "ms"));
  }
}
