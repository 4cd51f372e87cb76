package dev.allot.scheduler;

import dev.allot.lane.LaneTree;
import dev.allot.task.Shape;
import dev.allot.task.ShapeDemand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shares when some tasks fit only some peers: constrained max-min fairness, by progressive filling.
 *
 * <p>Each set of peers to which some tasks are confined is a limit, and so are its devices of each
 * kind, and the slots that whole tasks of one width can fill. All shares grow by weight until a
 * limit is reached. The lanes that it binds stop there, and the others grow on.
 */
public final class Scarcity {
  /** More limits are left out, and the lanes that they would bind then seem to be behind. */
  private static final int MAX_LIMITS = 16;

  /** A share that a limit binds may be this much under its exact value. */
  public static final double PRECISION = 1e-3;

  private static final int HALVINGS = 24;

  private final Ring ring;
  private final IntToLongFunction allDemand;
  private final SureShares sure;
  private final List<Limit> limits = new ArrayList<>();

  /** The slots of some peers, or their devices of one kind. */
  private record Resource(SlotSet slots, @Nullable String device) {
    BitSet places() {
      return slots.places();
    }
  }

  /**
   * A lane that needs a resource.
   *
   * @param elsewhere its demand that does not
   * @param urgent its demand that does, and goes before that
   * @param cost how much of the resource each slot takes
   */
  private record Confined(int lane, double elsewhere, double urgent, double held, double cost) {
    /** A share is filled by urgent tasks, then by those that can do without, then by the rest. */
    double slotsOf(Shares shares, Map<Integer, Double> mostUrgent) {
      double share = shares.share(lane);
      double first = urgent == 0 ? 0 : Math.min(urgent, mostUrgent.getOrDefault(lane, urgent));
      return Math.max(Math.min(share, first), share - elsewhere);
    }
  }

  private record Limit(Resource resource, double capacity, Map<Integer, Confined> lanes) {}

  /** Shares, and the limits that they reach. */
  public final class Division {
    public final Shares shares;
    private final List<Limit> reached;

    private final Map<Resource, Double> spares = new HashMap<>();

    private final Map<Integer, Double> mostUrgent;

    private Division(Shares shares, List<Limit> reached, Map<Integer, Double> mostUrgent) {
      this.mostUrgent = mostUrgent;
      this.shares = shares;
      this.reached = reached;
    }

    /**
     * The further slots for such tasks that a lane with other tasks too is due of scarce things.
     */
    public double roomFor(int lane, Shape shape) {
      double least = Double.POSITIVE_INFINITY;
      for (Limit limit : limits) {
        Confined confined = limit.lanes.get(lane);
        double elsewhere = confined == null ? 0 : confined.elsewhere;
        // Its lane's narrow tasks must not keep a wide one waiting for as long as they last.
        if (confined != null
            && elsewhere > 0
            && !byWidthAlone(limit.resource)
            && cost(shape, limit.resource) > 0) {
          double spare = spares.computeIfAbsent(limit.resource, _ -> spareForEach(limit));
          double due = confined.slotsOf(shares, mostUrgent) + spare / confined.cost;
          least = Math.min(least, due - confined.held);
        }
      }
      return least;
    }

    /** What no lane needs is there for those that could do without. */
    private double spareForEach(Limit limit) {
      long mixed = limit.lanes.values().stream().filter(each -> each.elsewhere > 0).count();
      return Math.max(0, limit.capacity - used(limit, shares, mostUrgent)) / mixed;
    }

    /** Whether only a scarce thing holds the lane back, and such a task can do without it. */
    public boolean spares(int lane, Shape shape) {
      boolean confined = false;
      for (Limit limit : reached) {
        Confined own = limit.lanes.get(lane);
        if (own != null && cost(shape, limit.resource) > 0) {
          return false;
        }
        confined |= own != null && shares.share(lane) > own.elsewhere - Shares.ROUNDING;
      }
      return confined;
    }

    /** The peers that such a task can do without, and that are mostly due to tasks that cannot. */
    public BitSet neededByOthers(Shape shape) {
      SlotSet fitting = SlotSet.allAt(ring.fit(shape).places());
      BitSet needed = new BitSet();
      for (Limit limit : limits) {
        Resource resource = limit.resource;
        if (resource.device == null
            && !fitting.within(SlotSet.allAt(resource.places()))
            && 2 * used(limit, shares, mostUrgent) > limit.capacity) {
          needed.or(resource.places());
        }
      }
      return needed;
    }

    /** Whether this peer has something that is scarce. */
    public boolean contested(int place) {
      return !reached.isEmpty()
          && reached.stream().anyMatch(limit -> limit.resource.places().get(place));
    }

    /** Whether such a task is one of those that a scarce thing on this peer is for. */
    public boolean prefers(Shape shape, int place) {
      for (Limit limit : reached) {
        if (limit.resource.places().get(place) && cost(shape, limit.resource) > 0) {
          return true;
        }
      }
      return false;
    }

    /** Whether it would take slots there that are due to tasks with fewer peers to choose from. */
    public boolean excludes(Shape shape, int place) {
      for (Limit limit : reached) {
        Resource resource = limit.resource;
        if (place >= 0
            && resource.device == null
            && resource.slots.crowdsOut(place, shape.slotsOn(ring.at(place)))
            && cost(shape, resource) == 0) {
          return true;
        }
      }
      return false;
    }
  }

  /** Takes, by lane, the demand of each shape that may be confined, and that of all shapes. */
  public Scarcity(
      Ring ring,
      Map<Integer, Collection<ShapeDemand>> demand,
      IntToLongFunction allDemand,
      SureShares sure) {
    this.ring = ring;
    this.allDemand = allDemand;
    this.sure = sure;
    Set<Resource> resources = new LinkedHashSet<>();
    for (Collection<ShapeDemand> parts : demand.values()) {
      for (ShapeDemand part : parts) {
        Shape shape = part.shape();
        SlotSet peers = SlotSet.allAt(ring.fit(shape).places());
        resources.add(new Resource(ring.fit(shape).usable(), null));
        shape.devices().keySet().forEach(kind -> resources.add(new Resource(peers, kind)));
      }
    }
    List<Resource> first = mostScarce(resources);
    // Lanes whose sets overlap can together run short, though neither does alone.
    for (Resource one : first) {
      for (Resource other : first) {
        if (Objects.equals(one.device, other.device) && one.places().intersects(other.places())) {
          resources.add(new Resource(one.slots.union(other.slots), one.device));
        }
      }
    }
    // So can the sets of one lane, each of which seems to leave it the others.
    for (Collection<ShapeDemand> parts : demand.values()) {
      parts.stream()
          .map(part -> ring.fit(part.shape()))
          .filter(Ring.Fit::scarce)
          .map(Ring.Fit::usable)
          .reduce(SlotSet::union)
          .ifPresent(all -> resources.add(new Resource(all, null)));
    }
    mostScarce(resources).forEach(resource -> limits.add(limitOf(resource, demand)));
  }

  /** Takes the slots that each leaf could use in all, by lane id. */
  public Division divide(LaneTree tree, double[] demand, double capacity) {

    double[] asked = limits.isEmpty() ? demand : demand.clone();
    List<Limit> open = new ArrayList<>(limits);
    List<Limit> reached = new ArrayList<>();
    // By lane, the slots at which a limit has stopped its urgent tasks.
    Map<Integer, Double> mostUrgent = new HashMap<>();
    while (true) {
      Shares shares = new Shares(tree, asked, capacity);
      Limit first = passed(open, shares, mostUrgent);
      if (first == null) {
        return new Division(shares, reached, mostUrgent);
      }
      double low = 0;
      double high = capacity;
      for (int step = 0; step < HALVINGS; step++) {
        double middle = (low + high) / 2;
        Limit passed = passed(open, new Shares(tree, asked, middle), mostUrgent);
        first = passed == null ? first : passed;
        low = passed == null ? middle : low;
        high = passed == null ? high : middle;
      }
      Shares atLimit = new Shares(tree, asked, low);
      for (Confined each : first.lanes.values()) {
        double slots = each.slotsOf(atLimit, mostUrgent);
        asked[each.lane] = Math.min(asked[each.lane], each.elsewhere + slots);
        if (slots < each.urgent) {
          mostUrgent.merge(each.lane, slots, Math::min);
        }
      }
      open.remove(first);
      reached.add(first);
    }
  }

  private static @Nullable Limit passed(
      List<Limit> open, Shares shares, Map<Integer, Double> mostUrgent) {
    for (Limit limit : open) {
      if (used(limit, shares, mostUrgent) > limit.capacity + Shares.ROUNDING) {
        return limit;
      }
    }
    return null;
  }

  private static double used(Limit limit, Shares shares, Map<Integer, Double> mostUrgent) {
    double used = 0;
    for (Confined each : limit.lanes.values()) {
      used += each.cost * each.slotsOf(shares, mostUrgent);
    }
    return used;
  }

  private List<Resource> mostScarce(Set<Resource> resources) {
    return resources.stream()
        .filter(each -> !each.places().isEmpty() && !(byWidthAlone(each) && each.slots.even()))
        .sorted(Comparator.comparing(this::byWidthAlone).thenComparing(each -> !each.slots.even()))
        .limit(MAX_LIMITS)
        .toList();
  }

  /** Whether every peer has some of it. */
  private boolean byWidthAlone(Resource resource) {
    return resource.device == null && resource.places().cardinality() == ring.size();
  }

  private Limit limitOf(Resource resource, Map<Integer, Collection<ShapeDemand>> demand) {
    Map<Integer, Confined> lanes = new LinkedHashMap<>();
    demand.forEach(
        (lane, parts) -> {
          double slots = 0;
          double urgent = 0;
          double held = 0;
          double use = 0;
          long neverSlowedElsewhere = 0;
          long neverSlowedLimit = sure.neverSlowedSlots(lane);
          for (ShapeDemand part : parts) {
            double cost = cost(part.shape(), resource);
            slots += cost > 0 ? (double) part.slots() : 0;
            held += cost > 0 ? (double) part.held() : 0;
            urgent += cost > 0 ? (double) part.urgentSlots() : 0;
            use += cost * part.slots();
            if (cost == 0 && part.shape().neverSlowed()) {
              neverSlowedElsewhere += part.slots();
              // A task that is wider than the limit runs alone.
              neverSlowedLimit = Math.max(neverSlowedLimit, ring.fit(part.shape()).width());
            }
          }
          if (slots > 0) {
            long beyondSure = Math.max(0, neverSlowedElsewhere - neverSlowedLimit);
            lanes.put(
                lane,
                new Confined(
                    lane,
                    Math.max(0, allDemand.applyAsLong(lane) - slots - beyondSure),
                    urgent,
                    held,
                    use / slots));
          }
        });
    String device = resource.device;
    long capacity =
        device == null
            ? resource.slots.count(ring)
            : resource.places().stream()
                .mapToLong(place -> ring.at(place).devices().getOrDefault(device, 0))
                .sum();
    return new Limit(resource, (double) capacity, lanes);
  }

  /** What each slot of such a task takes of the resource; 0 if the task can do without. */
  private double cost(Shape shape, Resource resource) {
    Ring.Fit fit = ring.fit(shape);
    if (fit.peers() == 0 || !fit.usable().within(resource.slots)) {
      return 0;
    }
    return resource.device == null
        ? 1
        : (double) shape.members() * shape.devices().getOrDefault(resource.device, 0) / fit.width();
  }
}
