package dev.allot.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.DiskException;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Message;
import dev.allot.env.Mutation;
import dev.allot.env.Network;
import dev.allot.env.PeerId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WorldTest {
  private final World world = new World(1);
  private final Machine first = world.addMachine();
  private final Machine second = world.addMachine();
  private final Program sender = first.start(Program::new);
  private final Program receiver = second.start(Program::new);

  record Numbered(int value) implements Message {}

  record Rumour() implements Message.Gossip {}

  static final class Program implements Network.Listener {
    final Environment environment;
    final List<Message> received = new ArrayList<>();
    final List<Address> refusals = new ArrayList<>();

    Program(Environment environment) {
      this.environment = environment;
    }

    void send(Machine to, Message message) {
      environment.network().send(to.address(), new Envelope(PeerId.ANY, PeerId.ANY, message));
    }

    void put(int key) {
      environment.store().write(List.of(Mutation.put(new byte[] {(byte) key}, new byte[1])));
    }

    List<Integer> keys() {
      return environment.store().scan(new byte[0], new byte[] {-1}, 1000, 1000).stream()
          .map(row -> (int) row.key()[0])
          .toList();
    }

    @Override
    public void receive(Envelope envelope) {
      received.add(envelope.body());
    }

    @Override
    public void refused(Address address) {
      refusals.add(address);
    }
  }

  private static List<Message> numbers(int count) {
    return IntStream.range(0, count).<Message>mapToObj(Numbered::new).toList();
  }

  @Property(tries = 50)
  void eventsRunInOrderOfTime(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    World timed = new World(seed);
    List<Long> due = new ArrayList<>();
    List<Long> ran = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      long delay = random.nextLong(1L << random.nextInt(1, 26));
      due.add(timed.nowMicros() + delay);
      timed.afterMicros(delay, () -> ran.add(timed.nowMicros()));
      timed.runForMs(random.nextInt(100));
    }
    timed.runForMs(40_000);
    assertThat(ran).isEqualTo(due.stream().sorted().toList());
  }

  @Test
  void aHealthyLinkKeepsOrder() {
    numbers(100).forEach(number -> sender.send(second, number));
    world.runForMs(10);
    assertThat(receiver.received).isEqualTo(numbers(100));
    assertThat(first.traffic().linksOpened()).isEqualTo(1);
    assertThat(second.openLinks()).isEqualTo(1);
  }

  @Test
  void badWeatherLosesRepeatsAndReorders() {
    world.network().setWeather(new Weather(0.2, 0.2, 0.2, 100));
    numbers(100).forEach(number -> sender.send(second, number));
    world.runForMs(200);
    List<Integer> values = receiver.received.stream().map(m -> ((Numbered) m).value()).toList();
    assertThat(Set.copyOf(values).size()).isLessThan(100).isLessThan(values.size());
    assertThat(values).isNotEqualTo(values.stream().sorted().toList());
  }

  @Test
  void onlyGossipLags() {
    world.network().setGossipLagMs(2000);
    sender.send(second, new Rumour());
    sender.send(second, new Numbered(1));
    world.runForMs(2100);
    assertThat(receiver.received).containsExactly(new Numbered(1), new Rumour());
  }

  @Test
  void aOneWaySplitLosesOnlyWhatTheSideSends() {
    sender.environment.network().warm(new Contact(PeerId.ANY, second.address()));
    Fabric.Split split = world.network().splitOneWay(List.of(first));
    sender.send(second, new Numbered(1));
    receiver.send(first, new Numbered(2));
    split.heal();
    sender.send(second, new Numbered(3));
    world.runForMs(10);
    assertThat(sender.received).containsExactly(new Numbered(2));
    assertThat(receiver.received).containsExactly(new Numbered(3));
  }

  @Test
  void aCrashIsRefusedButAPowerCutIsSilent() {
    Machine third = world.addMachine();
    third.start(Program::new);
    sender.send(second, new Numbered(1));
    sender.send(third, new Numbered(1));
    world.runForMs(10);
    second.crash();
    third.powerOff();
    sender.send(third, new Numbered(2));
    world.runForMs(10);
    assertThat(sender.refusals).containsExactly(second.address());
  }

  @Test
  void aPauseHoldsMessagesAndTimers() {
    List<Long> rang = new ArrayList<>();
    receiver.environment.loop().afterMs(5, () -> rang.add(world.nowMs()));
    second.pause();
    sender.send(second, new Numbered(1));
    world.runForMs(1000);
    assertThat(receiver.received).isEmpty();
    second.resume();
    assertThat(receiver.received).hasSize(1);
    assertThat(rang).containsExactly(1000L);
  }

  @Test
  void aCrashKeepsSyncedWritesAndSomePrefixOfTheRest() {
    Set<List<Integer>> outcomes = new HashSet<>();
    for (int i = 0; i < 50; i++) {
      Machine machine = world.addMachine();
      Program program = machine.start(Program::new);
      program.put(1);
      program.environment.store().sync(() -> {});
      world.runForMs(10);
      program.put(2);
      program.put(3);
      machine.crash();
      outcomes.add(machine.start(Program::new).keys());
    }
    assertThat(outcomes).containsExactlyInAnyOrder(List.of(1), List.of(1, 2), List.of(1, 2, 3));
  }

  @Test
  void aSnapshotHoldsWhatWasSynced() {
    sender.put(1);
    sender.environment.store().sync(() -> {});
    world.runForMs(10);
    sender.environment.store().write(List.of(Mutation.deleteRange(new byte[0], new byte[] {9})));
    sender.put(2);
    Disk.Snapshot snapshot = first.disk().snapshot();
    first.crash();
    first.disk().restore(snapshot);
    assertThat(first.start(Program::new).keys()).containsExactly(1);
  }

  @Test
  void aDamagedStoreThrowsUntilItIsErased() {
    sender.put(1);
    first.disk().damageStore();
    assertThatThrownBy(sender::keys).isInstanceOf(DiskException.class);
    sender.environment.store().erase();
    assertThat(sender.keys()).isEmpty();
  }
}
