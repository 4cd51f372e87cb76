package dev.allot.view;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Built;
import dev.allot.api.Since;
import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.Credential;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.env.Release;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One admitted incarnation.
 *
 * @param disk names its data folder, which outlives the incarnation
 * @param memoryMb the memory that its tasks may use in all, or 0 if that is not known
 * @param host its machine's name, for people
 * @param url where it serves clients, or empty if that is not known
 * @param cordoned whether one of the {@link PoolConfig#cordons} is of this peer, it has its turn to
 *     stop, or the whole pool is coming to a stop
 * @param sinceMs the wall time at which it got a state other than up, only for people to read
 * @param devices how many it has of each kind
 * @param refusedAccounts those of the pool's Unix accounts that it cannot run tasks as, in order
 * @param stopping whether it drains only to stop, and is expected back with its data folder
 * @param newDisk whether its data folder had never been in the pool before this incarnation, or is
 *     an old one that has taken the place of a later
 * @param location unused; it keeps a place that data format 4 filled
 * @param node null if data formats before 5 stored the member
 * @param workerOnly whether it holds no shard, no vote and no duty. Any other peer is stable.
 * @param ownUrl where it serves clients under no shared name, if its address does not tell that
 * @param diedAtMs when the pool last lost an earlier life of this peer, only for people to read
 * @param relief null unless it is a stable peer that has been slow, and lacks some duties for that
 * @param credential null if it has the pool key
 */
@Value.Builder
@Built
public record Member(
    PeerId id,
    Address address,
    long disk,
    int slots,
    List<String> labels,
    String zone,
    State state,
    long memoryMb,
    String host,
    String url,
    boolean cordoned,
    long sinceMs,
    Map<String, Integer> devices,
    List<String> refusedAccounts,
    boolean stopping,
    boolean newDisk,
    long location,
    @Nullable NodeId node,
    boolean workerOnly,
    Probation probation,
    Release release,
    PlannedStop plannedStop,
    @Since(6) @Nullable String ownUrl,
    @Since(7) @Nullable Long diedAtMs,
    @Since(7) @Nullable Relief relief,
    @Since(7) @Nullable Credential credential) {

  /**
   * Stands among the refused accounts of a peer that cannot reach the file store. No account has
   * this name.
   */
  public static final String FILE_STORE = "(file store)";

  /** Stands there likewise if it cannot run images. */
  public static final String IMAGES = "(images)";

  /** A member that was stored without a host name goes by its address. */
  public Member {
    host = requireNonNullElse(host, address.host());
    url = requireNonNullElse(url, "");
    devices = requireNonNullElse(devices, Map.of());
    refusedAccounts = requireNonNullElse(refusedAccounts, List.of());
    probation = requireNonNullElse(probation, Probation.NONE);
    release = requireNonNullElse(release, Release.BEFORE_LEVELS);
    plannedStop = requireNonNullElse(plannedStop, PlannedStop.none(0));
  }

  /** As it is admitted, on this release. */
  public Member(
      PeerId id,
      Address address,
      long disk,
      int slots,
      List<String> labels,
      String zone,
      State state,
      long memoryMb,
      String host,
      String url,
      boolean cordoned,
      long sinceMs,
      Map<String, Integer> devices,
      List<String> refusedAccounts,
      boolean stopping,
      boolean newDisk,
      long location,
      @Nullable NodeId node,
      boolean workerOnly) {
    this(
        id,
        address,
        disk,
        slots,
        labels,
        zone,
        state,
        memoryMb,
        host,
        url,
        cordoned,
        sinceMs,
        devices,
        refusedAccounts,
        stopping,
        newDisk,
        location,
        node,
        workerOnly,
        Probation.NONE,
        Release.OWN,
        PlannedStop.none(0),
        null,
        null,
        null,
        null);
  }

  public Member(
      PeerId id,
      Address address,
      long disk,
      int slots,
      List<String> labels,
      String zone,
      State state) {
    this(
        id,
        address,
        disk,
        slots,
        labels,
        zone,
        state,
        0,
        address.host(),
        "",
        false,
        0,
        Map.of(),
        List.of(),
        false,
        false,
        0,
        null,
        false);
  }

  public Contact contact() {
    return new Contact(id, address);
  }

  /** For people: its host, and its address too, as a host may run several peers. */
  public String name() {
    return name(host, address);
  }

  static String name(String host, Address address) {
    return host.equals(address.host()) ? address.toString() : host + " (" + address + ")";
  }

  /** Whether it may be given new tasks. Those that it has run on either way. */
  public boolean takesTasks() {
    return state == State.UP && !cordoned && !silent();
  }

  public boolean lacksFileStore() {
    return refusedAccounts.contains(FILE_STORE);
  }

  public boolean lacksImages() {
    return refusedAccounts.contains(IMAGES);
  }

  public boolean silent() {
    return probation == Probation.SILENT;
  }

  public boolean sound() {
    return state != State.SUSPECT && !silent();
  }

  public boolean onProbation() {
    return probation != Probation.NONE;
  }

  public boolean relieved() {
    return relief != null;
  }

  /** Whether it is relieved, and is not yet being tried with a shard. */
  public boolean resting() {
    return relief != null && relief.shards() == 0;
  }

  /** Whether both are lives of one peer: they have one disk, or one node id. */
  public boolean samePeerAs(Member other) {
    return disk == other.disk || (node != null && node.equals(other.node));
  }

  /**
   * Whether it takes that member's place: it has its disk, or an empty folder under its node id.
   */
  public boolean succeeds(Member earlier) {
    return disk == earlier.disk || (newDisk && samePeerAs(earlier));
  }

  /** A disk's id, as people see and type it. */
  public static String diskName(long disk) {
    return HexFormat.of().toHexDigits(disk);
  }

  public Member in(State newState, long wallMs) {
    return copy().state(newState).sinceMs(newState == State.UP ? 0 : wallMs).build();
  }

  public Member withCordon(boolean on) {
    return copy().cordoned(on).build();
  }

  public Member refusing(List<String> accounts) {
    return copy().refusedAccounts(accounts).build();
  }

  public Member asNewDisk() {
    return copy().newDisk(true).build();
  }

  public Member afterDeathAt(@Nullable Long wallMs) {
    return copy().diedAtMs(wallMs).build();
  }

  public Member withRelief(@Nullable Relief standing) {
    return copy().relief(standing).build();
  }

  public Member asStopping() {
    return copy().stopping(true).build();
  }

  public Member asStaying() {
    return copy().stopping(false).build();
  }

  /** It leaves with the pool's leave, or has died just after it came back. */
  public boolean keepsTurnIfRemoved() {
    return stopping ? plannedStop.hasTurn() : plannedStop.failing() && state == State.SUSPECT;
  }

  /** It leaves for good, which only its own process can call off. */
  public boolean drains() {
    return state == State.DRAINING && !stopping;
  }

  /**
   * Whether a request on these terms has anything to change. A drain gives way only to the pool's.
   */
  public boolean stopChangesWith(PlannedStop.Terms terms) {
    return plannedStop.changesWith(terms) && (!drains() || terms.kind() == PlannedStop.Kind.POOL);
  }

  public Member planning(PlannedStop stop) {
    return copy().plannedStop(stop).build();
  }

  public Member on(Probation stage) {
    return copy().probation(stage).build();
  }

  public Member servingAt(String own) {
    return copy().ownUrl(own).build();
  }

  /**
   * What a brief silence costs. The peer keeps its seats and its vote, and is no nearer to removal,
   * so a false alarm copies nothing and ends no task.
   */
  public enum Probation {
    NONE,
    /** It answers again and takes tasks, but owns no shard that another can. */
    ANSWERING,
    /** It owns no such shard, and takes no tasks either. */
    SILENT;

    /** If more of so many peers keep failing, the network is at fault, and they go on working. */
    public static int few(int peers) {
      return Math.max(1, peers / 10);
    }
  }

  /** A suspect and a draining peer get no new tasks and give up their shard duties. */
  public enum State {
    UP,
    SUSPECT,
    DRAINING
  }

  private MemberBuilder copy() {
    return new MemberBuilder().from(this);
  }
}
