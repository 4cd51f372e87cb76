package dev.allot.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.spec.Hosts;
import dev.allot.view.Member;
import dev.allot.view.MemberBuilder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShapeTest {
  @Test
  void aTaskTakesTheSlotsOfItsMemoryAndNoMore() {
    var plain =
        new Member(new PeerId(1), new Address("h", 1), 1, 6, List.of(), "", Member.State.UP);
    Member peer = new MemberBuilder().from(plain).memoryMb(8192).build();

    assertThat(
            IntStream.of(1, 1365, 1366, 4096, 4097, 8192)
                .map(mb -> new ShapeBuilder().from(Shape.PLAIN).memoryMb(mb).build().slotsOn(peer)))
        .containsExactly(1, 1, 2, 3, 4, 6);
  }

  @Test
  void aMachineIsExcludedByItsNameWithOrWithoutItsDomain() {
    var hosts = new Hosts(null, List.of("w0", "w1.site"));

    assertThat(Stream.of("w0", "w0.site", "w01", "w1", "w1.site", "w1.other").filter(hosts::allow))
        .containsExactly("w01", "w1.other");
  }

  @Test
  void aWholeNameChoosesNoMachineThatLacksTheDomain() {
    var hosts = new Hosts(List.of("w0", "w1.site"), null);

    assertThat(Stream.of("w0", "w0.site", "w01", "w1", "w1.site", "w1.other").filter(hosts::allow))
        .containsExactly("w0", "w0.site", "w1.site");
  }
}
