package dev.allot.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Sealer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;

class StoredSecretsTest {
  private static final Map<String, String> ENV = Map.of("API_TOKEN", "hunter2", "SIZE", "3");

  private final Map<String, String> sealed = peer(List.of(), "a").seal(ENV);

  private static StoredSecrets peer(List<String> wrapped, String... ids) {
    SequencedMap<String, String> file = new LinkedHashMap<>();
    List.of(ids).forEach(id -> file.put(id, id.repeat(64)));
    var secrets = new StoredSecrets(() -> file);
    secrets.poolHas(wrapped);
    return secrets;
  }

  private static List<String> replace(List<String> wrapped, String old, String next) {
    return peer(peer(wrapped, old, next).wanted(), next).wanted();
  }

  @Test
  void onlyItsKeyOpensASecret() {
    assertThat(sealed).containsEntry("SIZE", "3").asString().doesNotContain("hunter2");
    assertThat(peer(List.of(), "a").open(sealed)).isEqualTo(ENV);
    assertThat(Sealer.problem(peer(List.of(), "b").open(sealed)))
        .contains("API_TOKEN was sealed with the pool key a;");
  }

  @Test
  void aLaterKeyOpensItAndARetiredOneOpensNothingNew() {
    List<String> wrapped = replace(replace(List.of(), "a", "b"), "b", "c");

    assertThat(peer(wrapped, "c").open(sealed)).isEqualTo(ENV);
    assertThat(peer(wrapped, "a", "b").open(peer(wrapped, "c").seal(ENV))).isNotEqualTo(ENV);
  }

  @Test
  void noKeyMayBeRetiredUntilThePoolHasItWrapped() {
    StoredSecrets before = peer(List.of(), "a", "b");

    assertThat(before.isSettled()).isFalse();
    assertThat(peer(before.wanted(), "b", "a").isSettled()).isTrue();
  }

  @Test
  void aPoolThatRunsOnAStrangeKeyKeepsWhatItCannotUnwrap() {
    List<String> wrapped = peer(replace(List.of(), "a", "b"), "f").wanted();

    assertThat(peer(wrapped, "f", "b").open(sealed)).isEqualTo(ENV);
  }
}
