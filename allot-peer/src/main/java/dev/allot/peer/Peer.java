package dev.allot.peer;

import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Network;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.gateway.PoolApi;
import dev.allot.view.View;
import org.jspecify.annotations.Nullable;

/** The whole protocol of one process. When an incarnation is removed, the next one asks to join. */
public final class Peer implements Network.Listener {
  private static final long LEAVE_CHECK_MS = 100;

  private final PeerConfig config;
  private final Environment world;
  private final PoolApi api;
  private Incarnation present;
  private @Nullable Runnable onLeft;

  public Peer(PeerConfig config, Environment world) {
    this.config = config;
    this.world = world;
    present = new Incarnation(config, world, this::ended);
    api = new PeerApi(() -> present);
  }

  public void start() {
    present.membership.start(null);
  }

  public PoolApi api() {
    return api;
  }

  public PeerId id() {
    return present.context.self();
  }

  public @Nullable View view() {
    Duties duties = present.duties();
    return duties == null ? null : duties.router.view();
  }

  /** Whether it is a member, and in touch with the rest. */
  public boolean ready() {
    return present.duties() != null && present.membership.inTouch();
  }

  /** Whether clients would be served sooner by another peer. */
  public boolean slow() {
    return present.membership.slow();
  }

  /** Lets running tasks finish, hands over its shards, and has itself removed. */
  public void leave(Runnable whenLeft) {
    if (onLeft != null) {
      return;
    }
    onLeft = whenLeft;
    Duties duties = present.duties();
    if (duties == null) {
      present.removed();
      return;
    }
    duties.worker.drain();
    present.membership.drain();
    present
        .context
        .loop()
        .everyMs(
            LEAVE_CHECK_MS,
            () -> {
              if (duties.worker.idle() && present.replication.handedOver()) {
                present.membership.leave();
              }
            });
  }

  /**
   * Ends the running tasks of a peer that is leaving, within this time. They run again elsewhere
   * once it has left.
   */
  public void stopTasks(long withinMs) {
    Duties duties = present.duties();
    if (duties != null) {
      duties.worker.abandonTasks(withinMs);
    }
  }

  @Override
  public void receive(Envelope envelope) {
    present.receive(envelope);
  }

  @Override
  public void refused(Address address) {
    present.refused(address);
  }

  private void ended() {
    if (onLeft != null) {
      world.loop().atEndOfTurn(onLeft);
      return;
    }
    world.trace().log("incarnation " + id() + " was removed; joining again");
    world
        .loop()
        .atEndOfTurn(
            () -> {
              if (onLeft == null) {
                Address member = present.membership.dismissedBy();
                present = new Incarnation(config, world, this::ended);
                present.membership.start(member);
              } else {
                onLeft.run();
              }
            });
  }
}
