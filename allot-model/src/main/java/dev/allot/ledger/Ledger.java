package dev.allot.ledger;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A set of grow-only counters, and the balances that follow from them.
 *
 * <p>A shard's ledger holds its own counters and copies of those that pay into it, so only its own
 * accounts' balances mean anything. A copy can only be behind, which makes a balance too low and
 * never too high.
 */
public final class Ledger {
  private final Map<Edge, Flow> flows = new LinkedHashMap<>();
  private final Map<Account, Balance> balances = new LinkedHashMap<>();
  private final List<Flow> changed = new ArrayList<>();

  private record Edge(Account from, Account to) {}

  private static final class Balance {
    long units;
  }

  /** One edge's counter. Holding on to it saves looking it up for each move. */
  final class Flow {
    private final Edge edge;
    private final Balance source;
    private final Balance target;
    long total;
    boolean unsaved;

    private Flow(Edge edge) {
      this.edge = edge;
      source = balances.computeIfAbsent(edge.from(), _ -> new Balance());
      target = balances.computeIfAbsent(edge.to(), _ -> new Balance());
    }

    void move(long units) {
      if (units != 0) {
        checkState(units > 0 && units <= source.units, "%s cannot pay %s", edge.from(), units);
        raise(units);
      }
    }

    long sourceBalance() {
      return source.units;
    }

    private void raise(long units) {
      total = Math.addExact(total, units);
      source.units -= units;
      target.units += units;
      if (!unsaved) {
        unsaved = true;
        changed.add(this);
      }
    }

    Counter counter() {
      return new Counter(edge.from(), edge.to(), total);
    }
  }

  /** Moves units that {@code from} holds. Sync the change before telling anyone of it. */
  public void move(Account from, Account to, long units) {
    flow(from, to).move(units);
  }

  /** Takes in a counter by maximum, so that repeats and any order give the same ledger. */
  public void merge(Counter counter) {
    Flow flow = flow(counter.from(), counter.to());
    if (counter.total() > flow.total) {
      flow.raise(counter.total() - flow.total);
    }
  }

  /**
   * Folds each account into its heir, which takes over its counters and so its balance. Counters
   * vanish, which no merge can repeat, so all of them must be saved anew.
   */
  public void fold(UnaryOperator<Account> heir) {
    for (Flow flow : List.copyOf(flows.values())) {
      Edge folded = new Edge(heir.apply(flow.edge.from()), heir.apply(flow.edge.to()));
      if (!folded.equals(flow.edge)) {
        flows.remove(flow.edge);
        changed.remove(flow);
        flow.source.units += flow.total;
        flow.target.units -= flow.total;
        if (flow.total > 0 && !folded.from().equals(folded.to())) {
          flow(folded.from(), folded.to()).raise(flow.total);
        }
      }
    }
    balances.keySet().removeIf(account -> !heir.apply(account).equals(account));
  }

  public long balance(Account account) {
    Balance balance = balances.get(account);
    return balance == null ? 0 : balance.units;
  }

  public Set<Account> accounts() {
    return Collections.unmodifiableSet(balances.keySet());
  }

  public Counter counter(Account from, Account to) {
    Flow flow = flows.get(new Edge(from, to));
    return new Counter(from, to, flow == null ? 0 : flow.total);
  }

  public List<Counter> counters() {
    return flows.values().stream().filter(flow -> flow.total > 0).map(Flow::counter).toList();
  }

  public boolean hasChanges() {
    return !changed.isEmpty();
  }

  /** The counters raised since the last call. */
  public List<Counter> takeChanges() {
    List<Counter> counters = new ArrayList<>(changed.size());
    for (Flow flow : changed) {
      flow.unsaved = false;
      counters.add(flow.counter());
    }
    changed.clear();
    return counters;
  }

  Flow flow(Account from, Account to) {
    checkArgument(!from.equals(to), "%s cannot pay itself", from);
    return flows.computeIfAbsent(new Edge(from, to), Flow::new);
  }
}
