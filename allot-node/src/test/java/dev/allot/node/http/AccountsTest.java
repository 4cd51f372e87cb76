package dev.allot.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class AccountsTest {
  private static final int MOST = 100;

  private final Accounts accounts = new Accounts(() -> MOST);

  @Test
  void atTheLimitANewConnectionReplacesTheStalestOfTheGreediestToken() {
    Channel modest = open("modest");
    Channel busy = open("greedy");
    Channel stale = open("greedy");
    for (int i = 3; i < MOST; i++) {
      open("greedy");
    }
    accounts.of("greedy").used(busy);

    Channel newcomer = open("newcomer");

    assertThat(stale.isOpen()).isFalse();
    assertThat(new Channel[] {modest, busy, newcomer}).allMatch(Channel::isOpen);
  }

  @Test
  void aTokenIsForgottenWithItsLastConnection() {
    var _ = open("gone").close();

    assertThat(accounts.known("gone")).isNull();
  }

  private Channel open(String token) {
    Channel connection = new EmbeddedChannel(DefaultChannelId.newInstance());
    accounts.opened(connection);
    accounts.of(token).used(connection);
    return connection;
  }
}
