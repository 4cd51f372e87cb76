package dev.allot.membership.consensus;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.MakeRoom;
import dev.allot.membership.message.MembershipMessage.RoomMade;
import dev.allot.membership.rules.Quorums;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Has the voters take the room for a large change before it is proposed. A decree that one voter
 * has accepted must be finished, so voters that could not store it would agree on nothing more.
 */
public final class RoomMaker {
  private static final long REPEAT_MS = 1000;
  private static final int ASKS = 4;

  private record Request(int bytes, Set<Long> disksWithRoom, Reply<View> reply) {}

  private final Self self;
  private final Map<Long, Request> open = new HashMap<>();

  public RoomMaker(Self self) {
    this.self = self;
  }

  public void makeRoom(int bytes, Reply<View> reply) {
    long nonce = self.random().nextLong();
    open.put(nonce, new Request(bytes, new HashSet<>(), reply));
    ask(nonce, ASKS);
  }

  private void ask(long nonce, int asksLeft) {
    Request request = open.get(nonce);
    if (request == null) {
      return;
    }
    List<Member> lacking = lacking(request);
    if (asksLeft == 0) {
      open.remove(nonce);
      String names = lacking.stream().map(Member::name).collect(Collectors.joining(", "));
      request
          .reply()
          .fail(
              new ApiError(
                  ApiError.Code.UNAVAILABLE,
                  "the disks of %s are too full for so large a change, or do not answer, so nothing was changed; free some space there and try again"
                      .formatted(names)));
      return;
    }
    MakeRoom question = new MakeRoom(nonce, request.bytes(), self.address());
    lacking.forEach(voter -> self.send(voter.address(), question));
    self.afterMs(REPEAT_MS, () -> ask(nonce, asksLeft - 1));
  }

  private List<Member> lacking(Request request) {
    return self.view().voters().stream()
        .filter(voter -> !request.disksWithRoom().contains(voter.disk()))
        .toList();
  }

  public void receive(PeerId from, MakeRoom question) {
    RoomMade answer = new RoomMade(question.nonce(), self.disk().id());
    self.disk().reserve(question.bytes(), () -> self.send(question.replyTo(), from, answer));
  }

  public void receive(RoomMade answer) {
    Request request = open.get(answer.nonce());
    if (request == null) {
      return;
    }
    request.disksWithRoom().add(answer.disk());
    int voters = self.view().voters().size();
    if (voters - lacking(request).size() >= Quorums.majority(voters)) {
      open.remove(answer.nonce());
      request.reply().ok(self.view());
    }
  }
}
