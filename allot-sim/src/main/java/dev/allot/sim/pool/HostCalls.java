package dev.allot.sim.pool;

import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.PoolApi;
import dev.allot.peer.Peer;
import dev.allot.workload.driver.PeerEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The load's calls, on one host. */
record HostCalls(SimulatedHost host) implements PeerEndpoint {
  @Override
  public void submit(List<TaskRequest> tasks, Reply<List<Submission>> answer) {
    host.call(
        (api, reply) -> api.submit(tasks, reply),
        Reply.<List<Submission>>of(
            answers -> {
              host.noteNotAccepted(answers.stream().filter(each -> each.error() != null).count());
              answer.ok(answers);
            },
            error -> {
              host.noteNotAccepted(tasks.size());
              answer.fail(error);
            }));
  }

  @Override
  public void cancel(String id, Reply<Task> answer) {
    host.call((api, reply) -> api.cancel(id, reply), answer);
  }

  @Override
  public void results(
      @Nullable String lane, @Nullable String after, long waitMs, Reply<ResultPage> answer) {
    host.call((api, reply) -> api.results(lane, after, waitMs, reply), answer);
  }

  @Override
  public void setLanes(Lanes lanes, Reply<Lanes> answer) {
    host.call((api, reply) -> api.setLanes(lanes, reply), answer);
  }

  @Override
  public void peers(Reply<Peers> answer) {
    host.call(PoolApi::peers, answer);
  }

  @Override
  public void ledger(Reply<LedgerReport> answer) {
    host.call(PoolApi::ledger, answer);
  }

  @Override
  public void status(Reply<PoolStatus> answer) {
    host.call(PoolApi::status, answer);
  }

  @Override
  public boolean saysSlow() {
    Peer peer = host.peer();
    return peer != null && peer.slow();
  }
}
