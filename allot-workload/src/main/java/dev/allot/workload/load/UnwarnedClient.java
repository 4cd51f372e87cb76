package dev.allot.workload.load;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.Peers;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.workload.driver.PeerEndpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Submits as the shipped clients do, and is told of no fault. It keeps to one peer, and moves to
 * the next if that fails or says that it is slow. If a peer is late, it is probed, and then others
 * are. One of those that answers first takes its place.
 */
final class UnwarnedClient {
  private static final long LEAST_STEP_MS = 40;
  private static final long LONGEST_STEP_MS = 300;
  private static final long PROBE_LIMIT_MS = 1000;
  private static final int SCOUTS = 3;
  private static final int SCOUTING_ROUNDS = 3;

  private final Client client;

  /** In no order, or a zone's peers would all come in a row. */
  private final List<Integer> peers;

  private int current;
  private @Nullable Double usualMs;

  UnwarnedClient(Client client, SplittableRandom random) {
    this.client = client;
    peers = new ArrayList<>(client.targets().stable());
    Collections.shuffle(peers, random);
    current = peers.getFirst();
  }

  /** Makes one try, which gets exactly one answer. Returns the peer that it goes to. */
  int submit(List<TaskRequest> tasks, Reply<List<Submission>> answer) {
    new Try(answer).send(tasks);
    return current;
  }

  private int after(int peer, int places) {
    return peers.get((peers.indexOf(peer) + places) % peers.size());
  }

  private final class Try {
    private final int peer = current;
    private final long sentAt = client.clock().now();
    private final long stepMs =
        usualMs == null
            ? LONGEST_STEP_MS
            : Math.clamp((long) (2 * usualMs), LEAST_STEP_MS, LONGEST_STEP_MS);
    private final Reply<List<Submission>> answer;
    private boolean ended;
    private boolean probeIsOut;
    private @Nullable Integer scouted;

    Try(Reply<List<Submission>> answer) {
      this.answer = answer;
    }

    void send(List<TaskRequest> tasks) {
      client
          .paths()
          .<List<Submission>>call(
              peer, (calls, reply) -> calls.submit(tasks, reply), this::answered, this::failed);
      client.clock().afterMs(stepMs, this::probe);
      client.clock().afterMs(Calls.USUAL_LIMIT_MS, this::giveUp);
    }

    private void probe() {
      if (!ended) {
        probeIsOut = true;
        scouted = null;
        probe(peer, () -> probeIsOut = false);
        client.clock().afterMs(stepMs, () -> awaitProbe(1));
      }
    }

    private void probe(int probed, Runnable onAnswer) {
      client
          .paths()
          .<Peers>call(
              probed,
              PeerEndpoint::peers,
              _ -> {
                if (!client.driver().peer(probed).saysSlow()) {
                  onAnswer.run();
                }
              },
              _ -> {});
    }

    private void awaitProbe(int steps) {
      if (ended || !probeIsOut) {
        client.clock().afterMs(LONGEST_STEP_MS, this::probe);
      } else if (scouted != null || steps * stepMs >= PROBE_LIMIT_MS) {
        giveUp();
      } else {
        for (int i = 1; i <= SCOUTS && steps <= SCOUTING_ROUNDS; i++) {
          int other = after(peer, (steps - 1) * SCOUTS + i);
          probe(other, () -> scouted = other);
        }
        client.clock().afterMs(stepMs, () -> awaitProbe(steps + 1));
      }
    }

    private void giveUp() {
      failed(
          new ApiError(
              ApiError.Code.UNAVAILABLE, client.driver().address(peer) + " did not answer"));
    }

    private void answered(List<Submission> answers) {
      if (end(
          client.driver().peer(peer).saysSlow()
              || answers.stream().anyMatch(each -> each.error() != null))) {
        double tookMs = Math.min((client.clock().now() - sentAt) / 1e3, 2.0 * stepMs);
        usualMs = usualMs == null ? tookMs : usualMs + (tookMs - usualMs) / 8;
        answer.ok(answers);
      }
    }

    private void failed(ApiError error) {
      if (end(true)) {
        answer.fail(error);
      }
    }

    private boolean end(boolean moveOn) {
      if (ended) {
        return false;
      }
      ended = true;
      if (moveOn && current == peer) {
        current = requireNonNullElse(scouted, after(peer, 1));
      }
      return true;
    }
  }
}
