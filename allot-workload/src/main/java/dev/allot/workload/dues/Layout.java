package dev.allot.workload.dues;

import dev.allot.workload.format.Workload;
import dev.allot.workload.format.Workload.Group;
import dev.allot.workload.history.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** What never changes in a run, by number: its kinds of task, its leaves and its sorts of peer. */
public final class Layout {
  public final Workload workload;
  public final JudgeRules rules;
  public final List<TaskKind> kinds;
  public final List<Group> groups;

  /** The nodes that have a stream, in order of path. */
  public final int[] leaves;

  /** With the first weights. */
  public final WeightTree tree;

  /** The seconds for which the load lasts, rounded up. */
  public final int seconds;

  private final List<History.Liveness> liveness;
  private final List<History.Weights> reweights;
  private final int[] kindOfStream;
  private final int[] width;
  private final int[] machines;
  private final int[][] kindsOfLane;

  public Layout(
      Workload workload,
      List<History.Liveness> liveness,
      List<History.Weights> reweights,
      JudgeRules rules) {
    this.workload = workload;
    this.rules = rules;
    this.liveness = liveness;
    this.reweights = reweights;
    tree = new WeightTree(workload);
    seconds = (int) Math.ceil(workload.runS());
    List<TaskKind> ofStream =
        workload.streams().stream()
            .map(stream -> TaskKind.of(workload, stream, tree.numberOf(stream.lane())))
            .toList();
    kinds = ofStream.stream().distinct().toList();
    kindOfStream = ofStream.stream().mapToInt(kinds::indexOf).toArray();
    groups = liveness.stream().map(History.Liveness::group).distinct().toList();
    leaves = kinds.stream().mapToInt(TaskKind::lane).distinct().sorted().toArray();
    width = kinds.stream().mapToInt(kind -> leastWidth(kind.needs())).toArray();
    machines = new int[kinds.size()];
    for (int stream = 0; stream < kindOfStream.length; stream++) {
      int count = workload.streams().get(stream).machinesOrDefault();
      machines[kindOf(stream)] = Math.max(machines[kindOf(stream)], count);
    }
    kindsOfLane = new int[tree.size()][];
    Arrays.setAll(
        kindsOfLane,
        lane ->
            IntStream.range(0, kinds.size()).filter(k -> kinds.get(k).lane() == lane).toArray());
  }

  /** The workload's pool, on which no peer fails. */
  public static Layout withoutFaults(Workload workload, List<History.Weights> reweights) {
    return withoutFaults(workload, reweights, JudgeRules.MENDED);
  }

  public static Layout withoutFaults(
      Workload workload, List<History.Weights> reweights, JudgeRules rules) {
    List<History.Liveness> liveness = new ArrayList<>();
    for (Group group : workload.initialPeers()) {
      liveness.add(new History.Liveness(0, Integer.toString(liveness.size()), group, true));
    }
    return new Layout(workload, liveness, reweights, rules);
  }

  private int leastWidth(TaskKind.Needs needs) {
    return groups.stream().filter(needs::fit).mapToInt(needs::widthOn).min().orElse(needs.slots());
  }

  public int kindOf(int stream) {
    return kindOfStream[stream];
  }

  public int laneOf(int stream) {
    return kinds.get(kindOf(stream)).lane();
  }

  public int[] kindsOf(int lane) {
    return kindsOfLane[lane];
  }

  public TaskKind.Needs needs(int kind) {
    return kinds.get(kind).needs();
  }

  /** The slots that a task of the kind asks for while it waits. */
  public int width(int kind) {
    return width[kind];
  }

  /** The most that a task of the kind runs on. */
  public int machines(int kind) {
    return machines[kind];
  }

  public boolean hasGangs(int lane) {
    return Arrays.stream(kindsOfLane[lane]).anyMatch(kind -> machines[kind] > 1);
  }

  /** One task's end may not make room for a task of the kind. */
  public boolean isWide(int kind) {
    return width[kind] > 1 || needs(kind).severalDevices();
  }

  /** The pool as it was before the run, to be moved through its changes. */
  public LivePool livePool() {
    return new LivePool(this, liveness, reweights);
  }
}
