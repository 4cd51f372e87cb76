package dev.allot.workload;

import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.workload.driver.PeerEndpoint;
import java.util.List;
import java.util.function.Consumer;

/** One peer's way to the {@link FakePool}. A call takes 1 ms to arrive. */
record FakeCalls(FakeDriver driver, int peer) implements PeerEndpoint {
  private static final long ONE_WAY_MICROS = 1000;

  @Override
  public void submit(List<TaskRequest> tasks, Reply<List<Submission>> answer) {
    ifLive(pool -> pool.submit(tasks, answer));
  }

  @Override
  public void cancel(String id, Reply<Task> answer) {
    ifLive(pool -> pool.cancel(id, answer));
  }

  @Override
  public void results(String lane, String after, long waitMs, Reply<ResultPage> answer) {
    ifLive(pool -> pool.results(lane, after, waitMs, answer));
  }

  @Override
  public void setLanes(Lanes lanes, Reply<Lanes> answer) {
    ifLive(pool -> pool.setLanes(lanes, answer));
  }

  @Override
  public void peers(Reply<Peers> answer) {
    ifLive(pool -> pool.peers(answer));
  }

  @Override
  public void status(Reply<PoolStatus> answer) {
    ifLive(pool -> pool.status(answer));
  }

  @Override
  public void ledger(Reply<LedgerReport> answer) {
    driver.afterMicros(
        ONE_WAY_MICROS,
        () -> {
          if (driver.isCutOff(peer) || driver.isLive(peer)) {
            driver.pool.ledger(driver.isCutOff(peer), answer);
          }
        });
  }

  @Override
  public boolean saysSlow() {
    return false;
  }

  private void ifLive(Consumer<FakePool> call) {
    driver.afterMicros(
        ONE_WAY_MICROS,
        () -> {
          if (driver.isLive(peer)) {
            call.accept(driver.pool);
          }
        });
  }
}
