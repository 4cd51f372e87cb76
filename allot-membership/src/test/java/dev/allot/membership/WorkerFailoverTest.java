package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nine stable peers in three zones, and 300 workers. */
class WorkerFailoverTest {
  private final MembershipPool pool =
      new MembershipPool(1, 9).inZones(index -> "zone" + index % 3).startAndFound();
  private final List<Machine> stable = pool.machines();
  private final List<Machine> workers = pool.startWorkers(300);
  private final Machine worker = workers.getFirst();

  @BeforeEach
  void settle() {
    pool.world.runForMs(9000);
  }

  @Test
  void aWorkerWhoseWatchersAreBothPassedOverHearsOfItAtOnce() {
    List<Member> watchers = pool.latest().watchers().usualOf(pool.host(worker).id());

    silence(watchers.stream().map(watcher -> pool.world.machineAt(watcher.address())).toList());
    pool.world.runForMs(250);

    assertThat(pool.host(worker).view().members()).filteredOn(Member::silent).hasSize(2);
  }

  @Test
  void theWorkersOfASilentZonesWatchersDialOthersInTurn() {
    long before = linksOpened();

    silence(List.of(stable.get(0), stable.get(3), stable.get(6)));

    pool.world.runForMs(3000);
    assertThat(linksOpened() - before).isLessThan(50);
    pool.world.runForMs(20_000);
    assertThat(linksOpened() - before).isGreaterThan(150);
  }

  @Test
  void aLossyWorkerStandsAsideUntilItIsSoundAgain() {
    pool.world.network().setSlowSender(worker, 0, 0.25);
    pool.withinMs(10_000, () -> silent().size() == 1);
    assertThat(silent()).containsExactly(pool.host(worker).id());

    pool.world.network().heal();
    pool.withinMs(35_000, () -> silent().isEmpty());
  }

  @Test
  void onALossyNetworkOnlyATenthOfTheWorkersStandAside() {
    workers.forEach(each -> pool.world.network().setSlowSender(each, 0, 0.15));

    pool.world.runForMs(20_000);

    assertThat(silent()).hasSize(30);
  }

  private void silence(List<Machine> machines) {
    List<PeerId> ids = pool.ids(machines);
    machines.forEach(Machine::powerOff);
    Machine by = stable.stream().filter(each -> !machines.contains(each)).findFirst().orElseThrow();
    by.run(() -> pool.host(by).keeper().doubt(ids));
  }

  private List<PeerId> silent() {
    return pool.latest().members().stream().filter(Member::silent).map(Member::id).toList();
  }

  private long linksOpened() {
    return workers.stream().mapToLong(each -> each.traffic().linksOpened()).sum();
  }
}
