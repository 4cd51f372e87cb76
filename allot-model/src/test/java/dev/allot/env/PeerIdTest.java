package dev.allot.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerIdTest {
  @Test
  void aNewLifeIsKnownByItsAddressAmongThousands() {
    RandomGenerator random = new SplittableRandom(1);
    List<Address> addresses =
        IntStream.range(0, 4_000).mapToObj(host -> new Address("node" + host, 7000)).toList();
    List<PeerId> present =
        addresses.stream().map(each -> PeerId.draw(random, each.toString())).toList();

    PeerId earlier = PeerId.draw(random, addresses.get(17).toString());

    assertThat(present).doesNotContain(earlier).allMatch(id -> id.bits() > 0);
    assertThat(present).filteredOn(earlier::mayShareDiskWith).containsExactly(present.get(17));
  }
}
