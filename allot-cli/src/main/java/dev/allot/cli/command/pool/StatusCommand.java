package dev.allot.cli.command.pool;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Multimaps;
import dev.allot.api.Outage;
import dev.allot.api.PoolStatus;
import dev.allot.api.Times;
import dev.allot.cli.command.OperatorKey;
import dev.allot.cli.command.ReportCommand;
import dev.allot.cli.output.PeerText;
import dev.allot.cli.output.Table;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = "Show the pool's health, its busy lanes, and anything that is stuck.")
public final class StatusCommand extends ReportCommand<PoolStatus> {
  private static final int BORROWERS_NAMED = 3;
  private static final Set<String> SILENT = Set.of("suspect", "unreachable");

  @Mixin final OperatorKey key = new OperatorKey();

  @Override
  public AllotClient connect() throws IOException {
    return connection.open(host(), key.file);
  }

  @Override
  public PoolStatus fetch(AllotClient client) {
    return client.status();
  }

  @Override
  public void print(PoolStatus status, AllotClient client) {
    var summary = Table.ofFields();
    summary.add("asked", status.peer() + (status.ready() ? ", ready" : ", not ready"));
    if (status.peers() > 0) {
      summarize(status, summary);
    }
    Multimaps.index(status.unavailable(), PeerText::state)
        .asMap()
        .forEach((state, alike) -> summary.add(state, PeerText.explain(List.copyOf(alike))));
    if (!status.returned().isEmpty()) {
      summary.add("back", PeerText.returned(status.returned()));
    }
    status.waitingFor().forEach(sentence -> summary.add("stuck", sentence));
    status.troubles().forEach(each -> summary.add("trouble", Text.trouble(each)));
    status.risks().forEach(sentence -> summary.add("risk", sentence));
    if (status.upgrade() != null) {
      summary.add("upgrade", status.upgrade());
    }
    summary.print(out());

    List<PoolStatus.Lane> busy =
        status.lanes().stream().filter(lane -> !lane.surelyIdle()).toList();
    if (!busy.isEmpty()) {
      var lanes = new Table("LANE", ">DUE", ">RUNNING", ">WAITING", ">SUSPENDED", ">SLOWED", "");
      for (PoolStatus.Lane lane : busy) {
        lanes.add(
            lane.lane(),
            Text.orUnknown(lane.due(), Text::decimal),
            Text.orUnknown(lane.running(), Text::count),
            Text.orUnknown(lane.waiting(), Text::count),
            Text.orUnknown(lane.suspended(), Text::count),
            lane.running() == null ? "unknown" : Text.count(requireNonNullElse(lane.slowed(), 0L)),
            remark(lane));
      }
      out().println();
      lanes.print(out());
    }
  }

  private static String remark(PoolStatus.Lane lane) {
    if (lane.waitsForItsShare()) {
      return switch (lane.heldBy()) {
        case "memory" -> "waits for its share: running tasks hold the memory";
        case "device" -> "waits for its share: running tasks hold the devices";
        case "slots" -> "waits for its share: no peer can free the slots now";
        case "cap" -> "waits for its share: running tasks fill the cap";
        case "starts" -> "waits for its share: the peers cannot start tasks faster";
        case null, default -> "waits for its share";
      };
    }
    List<String> lenders = requireNonNullElse(lane.slowedFor(), List.of());
    if (!lenders.isEmpty()) {
      return "slowed for " + String.join(", ", lenders);
    }
    return lane.stalledForMs() == null
        ? ""
        : "stalled: its own tasks fill its share, and none has ended for "
            + Times.roughly(lane.stalledForMs());
  }

  private static String describe(List<PoolStatus.Borrower> borrowers) {
    int unnamed = borrowers.size() - BORROWERS_NAMED;
    return borrowers.stream()
            .limit(BORROWERS_NAMED)
            .map(
                each -> each.lane() + " is " + Text.decimal(each.slots()) + " slots over its share")
            .collect(Collectors.joining("; "))
        + (unnamed > 0 ? "; and " + Text.count(unnamed, "more lane") : "");
  }

  private static void summarize(PoolStatus status, Table summary) {
    Long waiting = PoolStatus.Lane.sum("", status.lanes()).waiting();
    List<Integer> unreachable = status.unreachableShards();
    long suspended = requireNonNullElse(status.slotsSuspended(), 0L);
    int shards = status.shards().size();
    long silent =
        status.unavailable().stream().filter(peer -> SILENT.contains(peer.state())).count();
    summary.add(
        "pool",
        Text.count(status.peers(), "peer")
            + (silent == 0 ? "" : " (" + Text.count(silent) + " not answering)")
            + ", epoch "
            + status.epoch());
    int closed = status.slots() - requireNonNullElse(status.slotsOpen(), status.slots());
    summary.add(
        "slots",
        Text.orUnknown(status.slotsInUse(), Text::count)
            + " of "
            + Text.count(status.slots())
            + " in use"
            + (closed == 0 ? "" : "; " + Text.count(closed) + " on peers that start nothing new")
            + (suspended == 0
                ? ""
                : "; tasks of " + Text.count(suspended, "slot") + " are suspended"));
    if (!status.borrowers().isEmpty()) {
      summary.add("borrowed", describe(status.borrowers()));
    }
    summary.add("backlog", Text.orUnknown(waiting, tasks -> Text.count(tasks, "task")));
    summary.add("shards", (shards - unreachable.size()) + " of " + shards + " serving");
    if (!unreachable.isEmpty()) {
      summary.add(
          "note",
          "Some tasks cannot be counted or started, as "
              + Outage.describe(unreachable)
              + ". After a crash this passes in seconds. If it lasts, start the peers that are down.");
    }
  }
}
