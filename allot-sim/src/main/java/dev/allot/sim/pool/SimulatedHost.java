package dev.allot.sim.pool;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.Credential;
import dev.allot.env.NodeId;
import dev.allot.env.PeerConfig;
import dev.allot.env.Release;
import dev.allot.gateway.PoolApi;
import dev.allot.membership.local.FolderState;
import dev.allot.peer.Peer;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import dev.allot.workload.format.Workload;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A machine that runs a peer, and the clients' connections to it. */
public final class SimulatedHost {
  private static final long CLIENT_ONE_WAY_MICROS = 150;
  private static final long GRACE_MS = 10_000;

  private final World world;
  private final Machine machine;
  private final Workload.Group group;
  private final Set<Reply<?>> openCalls = new LinkedHashSet<>();
  private Map<String, List<String>> devices;
  private @Nullable Peer peer;
  private List<Address> join = List.of();
  private @Nullable String ownName;
  private @Nullable String ownUrl;
  private NodeId node;
  private @Nullable Address advertised;
  private @Nullable Supplier<Credential> issuer;
  private Supplier<SimulatedHost> inItsPlace = () -> this;
  private boolean hibernating;
  private Supplier<Release> release = () -> Release.OWN;
  private boolean leftWithLeave;
  private int starts;
  private long tasksNotAccepted;
  private Runnable serviceManager = () -> {};

  SimulatedHost(World world, Machine machine, Workload.Group group) {
    this.world = world;
    this.machine = machine;
    this.group = group;
    devices = group.deviceNames();
    node = new NodeId(machine.index());
    machine.commands().setMemoryMb(group.memoryMbOrDefault());
  }

  public Machine machine() {
    return machine;
  }

  public Workload.Group group() {
    return group;
  }

  /** Null while no process runs. */
  public @Nullable Peer peer() {
    return peer;
  }

  /** What happens when its peer has exited in order to be restarted. */
  public void setServiceManager(Runnable restart) {
    serviceManager = restart;
  }

  /** Its next process has these. */
  public void setDevices(Map<String, List<String>> namesByKind) {
    devices = namesByKind;
  }

  /** From its next start it has a name that stays with it, and not that of its address. */
  public void takeOwnName() {
    takeName("host" + machine.index());
  }

  public void takeName(String name) {
    ownName = name;
  }

  /** From its next start it has that host's node id, as a clone of its image would. */
  public void takeNodeIdOf(SimulatedHost other) {
    node = other.node;
  }

  /** From its next start it serves clients there, behind a load balancer. */
  public void serveAt(String url) {
    ownUrl = url;
  }

  /** From its next start it gives this address, wherever that leads. */
  public void advertise(Address address) {
    advertised = address;
  }

  /** Stops its process, if any, and changes its folder as `allot folder` does. */
  public void editFolder(UnaryOperator<FolderState> edit) {
    machine.crash();
    machine
        .disk()
        .editFile(FolderState.FILE, file -> edit.apply(FolderState.decode(file)).encode());
  }

  /** From its next start its folder is as if in another machine. */
  public void takeNodeId(NodeId other) {
    node = other;
  }

  /** Each later process states the release that this gives. All run this build's code. */
  public void install(Supplier<Release> atEachStart) {
    release = atEachStart;
  }

  /** How often a workload's task was sent here, and was refused or got no answer. */
  public long tasksNotAccepted() {
    return tasksNotAccepted;
  }

  void noteNotAccepted(long tasks) {
    tasksNotAccepted += tasks;
  }

  public String name() {
    return ownName != null ? ownName : machine.address().host();
  }

  /** Whether its last process ended because the pool had granted that. */
  public boolean stoppedWithLeave() {
    return leftWithLeave && peer == null;
  }

  public boolean ready() {
    return peer != null && peer.ready();
  }

  /** The `--join` of its latest start. */
  public List<Address> join() {
    return join;
  }

  int starts() {
    return starts;
  }

  /** From its next start it joins with a credential from there, and a new one for each new disk. */
  void joinByToken(Supplier<Credential> issuer) {
    this.issuer = issuer;
  }

  void setNextUrl(Supplier<SimulatedHost> next) {
    inItsPlace = next;
  }

  void start(List<Address> join) {
    if (issuer != null
        && (machine.credential() == null || machine.disk().file(FolderState.FILE) == null)) {
      machine.setCredential(issuer.get());
    }
    this.join = join;
    PeerConfig config =
        new PeerConfig(
            requireNonNullElse(advertised, machine.address()),
            join,
            group.slots(),
            group.labels(),
            group.zone(),
            name(),
            ownUrl == null ? "" : "https://pool.example:7401",
            devices,
            node,
            group.workerOnly(),
            release.get(),
            ownUrl,
            machine.credential());
    Peer started = machine.start(environment -> new Peer(config, environment));
    peer = started;
    starts++;
    leftWithLeave = false;
    started.onLeave(
        GRACE_MS,
        exit -> {
          leftWithLeave = true;
          end(started, exit, () -> {});
        });
    started.onDrainAsked(_ -> leave(() -> {}));
    machine.run(started::start);
  }

  /** Asks the peer to drain, and ends its process once it has. */
  public void leave(Runnable onDrained) {
    Peer leaving = requireNonNull(peer);
    machine.run(() -> leaving.drain(exit -> end(leaving, exit, onDrained)));
  }

  /** Asks the peer to stop within this time, as SIGTERM does. */
  public void shutDown(long graceMs) {
    Peer stopping = requireNonNull(peer);
    machine.run(() -> stopping.stop(graceMs, exit -> end(stopping, exit, () -> {})));
  }

  private void end(Peer ending, Peer.Exit exit, Runnable onDrained) {
    world.afterMicros(
        CLIENT_ONE_WAY_MICROS,
        () -> {
          if (ending.equals(peer)) {
            machine.crash();
            if (exit == Peer.Exit.DRAINED) {
              onDrained.run();
            } else if (exit == Peer.Exit.RESTARTING) {
              serviceManager.run();
            }
          }
        });
  }

  /** Pauses the whole machine, so that calls fail and do not wait for it, or wakes it. */
  public void setHibernating(boolean asleep) {
    hibernating = asleep;
    if (asleep) {
      machine.pause();
    } else {
      machine.resume();
    }
  }

  /** Makes a call over the network. No split stands between a client and a peer. */
  public <T> void call(BiConsumer<PoolApi, Reply<T>> call, Reply<T> answer) {
    world.afterMicros(CLIENT_ONE_WAY_MICROS, () -> arrive(call, answer));
  }

  private <T> void arrive(BiConsumer<PoolApi, Reply<T>> call, Reply<T> answer) {
    Peer called = peer;
    if (called == null || hibernating) {
      breakConnection(answer);
      return;
    }
    openCalls.add(answer);
    Reply<T> reply =
        Reply.of(
            value -> respond(answer, () -> answer.ok(value)),
            error -> respond(answer, () -> answer.fail(error)));
    machine.run(
        () -> {
          if (called.credential() == null) {
            call.accept(called.api(), reply);
          } else {
            // Such a worker serves no API, so the client goes on to its next peer.
            respond(answer, () -> inItsPlace.get().call(call, answer));
          }
        });
  }

  private void respond(Reply<?> answer, Runnable delivery) {
    checkState(openCalls.remove(answer), "a call was answered twice");
    world.afterMicros(CLIENT_ONE_WAY_MICROS, delivery);
  }

  void crashed() {
    peer = null;
    openCalls.forEach(this::breakConnection);
    openCalls.clear();
  }

  private void breakConnection(Reply<?> answer) {
    ApiError error = new ApiError(ApiError.Code.UNAVAILABLE, "no connection to " + machine);
    world.afterMicros(CLIENT_ONE_WAY_MICROS, () -> answer.fail(error));
  }

  @Override
  public String toString() {
    return machine.toString();
  }
}
