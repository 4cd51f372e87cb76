package dev.allot.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RepeatedReadsTest {
  private static final int CALL_MS = 10;

  private final MockTicker clock = Ticker.newMockTicker();
  private final EmbeddedChannel channel = EmbeddedChannel.builder().ticker(clock).build();
  private final RepeatedReads repeats = new RepeatedReads(channel.eventLoop());
  private final List<Client> clients = new ArrayList<>();
  private int nowMs;
  private int calls;
  private int items = 1;

  /** The answer to its call says whose question that was, and when it was read. */
  private final class Client implements RepeatedReads.Asker {
    final String question;
    final int askedAtMs = nowMs;
    final List<String> answers = new ArrayList<>();
    boolean hungUp;
    int waitedMs;

    Client(String question) {
      this.question = question;
    }

    @Override
    public boolean hungUp() {
      return hungUp;
    }

    @Override
    public void call(BooleanSupplier allHungUp, Consumer<ApiResponse> onAnswer) {
      calls++;
      ApiResponse read =
          ApiResponse.json(
              200, allHungUp.getAsBoolean() ? "dropped" : question + " at " + nowMs, items);
      var _ = channel.eventLoop().schedule(() -> onAnswer.accept(read), CALL_MS, MILLISECONDS);
    }

    @Override
    public void answer(ApiResponse response) {
      answers.add(new String(response.body().get(), UTF_8).replace("\"", ""));
      waitedMs = nowMs - askedAtMs;
    }

    void assertHasOwnFreshAnswer() {
      assertThat(answers).singleElement().asString().startsWith(question + " at ");
      assertThat(Integer.parseInt(answers.getFirst().replace(question + " at ", "")))
          .isGreaterThanOrEqualTo(askedAtMs);
    }
  }

  private Client ask(String token, String uri) {
    Client client = new Client(token + uri);
    clients.add(client);
    repeats.ask(token, uri, client);
    return client;
  }

  private void passMs(int ms) {
    for (int left = ms; left > 0; left--) {
      nowMs++;
      clock.advanceMillis(1);
      channel.runPendingTasks();
    }
  }

  @Test
  void crowdsShareFewCallsAndNobodyGetsAnOldAnswerOrAnothers() {
    for (int ms = 0; ms < 10_000; ms++) {
      ask(ms % 2 == 0 ? "ann" : "bob", "/jobs");
      passMs(1);
    }
    passMs(300);

    clients.forEach(Client::assertHasOwnFreshAnswer);
    assertThat(clients).allMatch(client -> client.waitedMs <= 250 + CALL_MS);
    assertThat(calls).isLessThan(200);
  }

  @Test
  void differentQuestionsAndAFewRepeatsDoNotWait() {
    for (int page = 0; page < 1_000; page++) {
      ask("ann", "/tasks?after=" + page / 20);
      passMs(CALL_MS);
    }

    clients.forEach(Client::assertHasOwnFreshAnswer);
    assertThat(clients).allMatch(client -> client.waitedMs == CALL_MS);
  }

  @Test
  void oneClientThatAsksAgainAndAgainIsNoCrowd() {
    for (int time = 0; time < 500; time++) {
      ask("ann", "/tasks/1");
      passMs(CALL_MS);
    }

    assertThat(clients).allMatch(client -> client.waitedMs == CALL_MS);
  }

  @Test
  void copiesOfALongAnswerAreSpacedOut() {
    items = 1_000;
    for (int client = 0; client < 200; client++) {
      ask("ann", "/jobs");
    }
    passMs(1_000);
    assertThat(clients).filteredOn(client -> client.answers.isEmpty()).hasSizeBetween(125, 150);

    passMs(3_000);
    clients.forEach(Client::assertHasOwnFreshAnswer);
  }

  @Test
  void clientsThatGiveUpAndAskAgainDoNotDelayThoseWhoWait() {
    items = 1_000;
    for (int ms = 0; ms < 60_000; ms += 10) {
      ask("ann", "/jobs").hungUp = ms % 1_000 != 0;
      passMs(10);
    }

    assertThat(clients)
        .filteredOn(client -> !client.hungUp)
        .allSatisfy(Client::assertHasOwnFreshAnswer)
        .allMatch(client -> client.waitedMs <= 250 + CALL_MS);
  }

  @Test
  void oneWhoHangsUpDoesNotSpoilTheAnswerOfTheOthers() {
    for (int early = 0; early < 8; early++) {
      ask("ann", "/jobs").hungUp = true;
    }
    Client last = ask("ann", "/jobs");
    passMs(300);

    last.assertHasOwnFreshAnswer();
    assertThat(clients).allMatch(client -> client.answers.size() == 1);
  }
}
