package dev.allot.slurm.report;

import static java.util.stream.Collectors.joining;

import dev.allot.api.Peers;
import dev.allot.slurm.common.HostList;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmProgram;
import dev.allot.slurm.common.SlurmSyntax;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/** Lists partitions and machines. */
public final class Sinfo implements SlurmProgram {
  /** These sum over a line's machines. The other columns decide which machines share a line. */
  private static final Pattern SUMS = Pattern.compile("NODES.*|NODELIST|CPUS\\(.*");

  private final SlurmCaller caller;

  public Sinfo(SlurmCaller caller) {
    this.caller = caller;
  }

  @Override
  public SlurmSyntax syntax() {
    return SlurmCluster.ignoringOthers(
            SlurmSyntax.of(
                "",
                "format,o= Format,O= list-reasons,R long,l Node,N nodes,n= noheader,h partition,p= states,t= summarize,s",
                "all,a exact,e federation hide local noconvert"))
        .ignoring("sort,S=", "lines come in the order of their partitions")
        .refusing("iterate,i=", "use watch")
        .refusing("dead,d responding,r", "choose by --states")
        .lacking("reservation,T")
        .reading(
            """
            SINFO_FORMAT=format/Format/list-reasons/long/Node/summarize SINFO_PARTITION=partition
            SINFO_SORT=sort SINFO_ALL SINFO_FEDERATION SINFO_LOCAL SLURM_TIME_FORMAT
            """);
  }

  @Override
  public int run(SlurmOptions options) {
    List<String> states =
        options.list("states").stream().map(state -> state.toLowerCase(Locale.ROOT)).toList();
    Predicate<String> isNamed = HostList.filter(options, "nodes", caller);
    List<SlurmNode> nodes =
        SlurmNode.all(caller.client()).stream()
            .filter(options.filter("partition", SlurmNode::partition))
            .filter(node -> isNamed.test(node.host()))
            .filter(node -> states.isEmpty() || states.stream().anyMatch(node.state()::startsWith))
            .filter(
                node ->
                    !options.has("list-reasons")
                        || (node.inDefaultPartition() && !node.peer().takesTasks()))
            .toList();
    List<ColumnSet.Column<List<SlurmNode>>> columns =
        columns().chosen(options, defaultFormat(options, nodes));
    Map<List<String>, Map<String, SlurmNode>> lines = new LinkedHashMap<>();
    for (SlurmNode node : nodes) {
      List<String> key =
          new ArrayList<>(List.of(options.has("Node") ? node.peer().id() + node.partition() : ""));
      columns.stream()
          .filter(column -> !SUMS.matcher(column.title()).matches())
          .forEach(column -> key.add(column.value().apply(List.of(node))));
      lines.computeIfAbsent(key, _ -> new LinkedHashMap<>()).putIfAbsent(node.peer().id(), node);
    }
    SlurmTables.printPlain(
        columns,
        lines.values().stream().map(line -> List.copyOf(line.values())).toList(),
        options,
        caller.out());
    return 0;
  }

  private String defaultFormat(SlurmOptions options, List<SlurmNode> nodes) {
    int partitions =
        nodes.stream()
            .mapToInt(node -> node.partition().length())
            .reduce("PARTITION".length(), Math::max);
    int hosts =
        nodes.stream()
            .mapToInt(node -> node.host().length())
            .reduce("NODELIST".length(), Math::max);
    if (options.has("list-reasons")) {
      return "%20E %N";
    } else if (options.has("Node")) {
      return "%"
          + hosts
          + "N %.6D %."
          + partitions
          + (options.has("long") ? "P %.11T %4c %.8z %.6m %.8d %.6w %.8f %20E" : "P %6t");
    } else if (options.has("summarize")) {
      return "%" + partitions + "P %.5a %.10l %.16F %N";
    } else if (options.has("long")) {
      return "%" + partitions + "P %.5a %.10l %.10s %.4r %.8h %.10g %.6D %.11T %N";
    }
    return "%" + partitions + "P %.5a %.10l %.6D %.6t %N";
  }

  private static ColumnSet<List<SlurmNode>> columns() {
    return new ColumnSet<List<SlurmNode>>()
        .add(
            "P partition",
            "PARTITION",
            ofAny(node -> node.partition() + (node.inDefaultPartition() ? "*" : "")))
        .add("R partitionname", "PARTITION", ofAny(SlurmNode::partition))
        .add("t statecompact", "STATE", ofAny(SlurmNode::shortState))
        .add("T statelong", "STATE", ofAny(SlurmNode::state))
        .add(
            "E reason",
            "REASON",
            ofAny(
                node ->
                    node.peer().takesTasks()
                        ? "none"
                        : node.peer().cordoned() ? "cordoned" : node.peer().state()))
        .add("n nodehost", "HOSTNAMES", ofAny(SlurmNode::host))
        .add("c cpus", "CPUS", ofAny(node -> node.peer().slots()))
        .add("z socketcorethread", "S:C:T", ofAny(node -> node.peer().slots() + ":1:1"))
        .add("f features", "AVAIL_FEATURES", ofAny(SlurmNode::features))
        .add("b features_act", "ACTIVE_FEATURES", ofAny(SlurmNode::features))
        .add("G gres", "GRES", ofAny(SlurmNode::gres))
        .add("D nodes", "NODES", List::size)
        .add(
            "N nodelist",
            "NODELIST",
            nodes -> nodes.stream().map(SlurmNode::host).distinct().collect(joining(",")))
        .add("F nodeaiot", "NODES(A/I/O/T)", nodes -> use(nodes, _ -> 1, Math::ceil))
        .add("C cpusstate", "CPUS(A/I/O/T)", nodes -> use(nodes, Peers.Peer::slots, load -> load))
        .add("a available", "AVAIL", _ -> "up")
        .add("l time", "TIMELIMIT", _ -> "infinite")
        .add("L defaulttime", "DEFAULTTIME", _ -> "n/a")
        .add("s size", "JOB_SIZE", _ -> 1)
        .add("r root", "ROOT", _ -> "no")
        .add("h oversubscribe", "OVERSUBSCRIBE", _ -> "NO")
        .add("g groups", "GROUPS", _ -> "all")
        .add("w weight", "WEIGHT", _ -> 1)
        .add("d disk", "TMP_DISK", _ -> 0)
        .add("m memory", "MEMORY", _ -> "N/A")
        .add("e freemem", "FREE_MEM", _ -> "N/A")
        .add("O cpusload", "CPU_LOAD", _ -> "N/A");
  }

  private static Function<List<SlurmNode>, Object> ofAny(Function<SlurmNode, Object> value) {
    return nodes -> value.apply(nodes.getFirst());
  }

  /** Allocated, idle, other and total. */
  private static String use(
      List<SlurmNode> nodes, ToIntFunction<Peers.Peer> size, DoubleUnaryOperator part) {
    int total = nodes.stream().map(SlurmNode::peer).mapToInt(size).sum();
    int open =
        nodes.stream().map(SlurmNode::peer).filter(Peers.Peer::takesTasks).mapToInt(size).sum();
    long used =
        Math.round(
            nodes.stream()
                .filter(node -> node.peer().takesTasks())
                .mapToDouble(node -> size.applyAsInt(node.peer()) * part.applyAsDouble(node.load()))
                .sum());
    return "%d/%d/%d/%d".formatted(used, open - used, total - open, total);
  }
}
