package dev.allot.workload.load;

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

/**
 * Submits as the shipped clients do, and is told of no fault. It keeps to one peer, and moves to
 * the next if that fails, says that it is slow, or leaves a probe unanswered.
 */
final class UnwarnedClient {
  private static final long FIRST_PROBE_AFTER_MS = 300;
  private static final long PROBE_LIMIT_MS = 1000;

  private final Client client;

  /** In no order, or a zone's peers would all come in a row. */
  private final List<Integer> peers;

  private int current;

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

  private final class Try {
    private final int peer = current;
    private final Reply<List<Submission>> answer;
    private boolean ended;
    private boolean probeIsOut;

    Try(Reply<List<Submission>> answer) {
      this.answer = answer;
    }

    void send(List<TaskRequest> tasks) {
      client
          .paths()
          .<List<Submission>>call(
              peer, (calls, reply) -> calls.submit(tasks, reply), this::answered, this::failed);
      client.clock().afterMs(FIRST_PROBE_AFTER_MS, this::probe);
      client.clock().afterMs(Calls.USUAL_LIMIT_MS, this::giveUp);
    }

    private void giveUp() {
      failed(
          new ApiError(
              ApiError.Code.UNAVAILABLE, client.driver().address(peer) + " did not answer"));
    }

    private void probe() {
      if (probeIsOut) {
        giveUp();
      } else if (!ended) {
        probeIsOut = true;
        client
            .paths()
            .<Peers>call(
                peer, PeerEndpoint::peers, _ -> probeIsOut = false, _ -> probeIsOut = false);
        client.clock().afterMs(PROBE_LIMIT_MS, this::probe);
      }
    }

    private void answered(List<Submission> answers) {
      if (end(
          client.driver().peer(peer).saysSlow()
              || answers.stream().anyMatch(each -> each.error() != null))) {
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
        current = peers.get((peers.indexOf(peer) + 1) % peers.size());
      }
      return true;
    }
  }
}
