package dev.allot.membership;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.env.PeerId;
import dev.allot.membership.MembershipMessage.Present;
import dev.allot.view.View;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs the two things that only an operator may start, one of each at a time. */
final class OperatorRequests {
  private final Self self;
  private final ViewFeed feed;
  private final Joiner joiner;
  private @Nullable Founder founder;
  private @Nullable Rescue rescue;

  OperatorRequests(Self self, ViewFeed feed, Joiner joiner) {
    this.self = self;
    this.feed = feed;
    this.joiner = joiner;
  }

  void found(Lanes lanes, String adminTokenHash, int shards, Reply<View> reply) {
    if (founding().isPresent()) {
      reply.fail(new ApiError(ApiError.Code.CONFLICT, "the pool is being founded already"));
      return;
    }
    founder = new Founder(self, feed, lanes, adminTokenHash, shards, reply);
    founder.start();
  }

  void forceRecovery(boolean confirmed, Reply<String> whatCouldBeLost) {
    if (rescuing().isPresent()) {
      whatCouldBeLost.fail(new ApiError(ApiError.Code.CONFLICT, "a recovery is under way"));
      return;
    }
    rescue = new Rescue(self, joiner, confirmed, whatCouldBeLost);
    rescue.start();
  }

  /** Sees every message, besides the part that it is meant for. */
  void overhear(PeerId from, MembershipMessage message) {
    founding().ifPresent(open -> open.receive(from, message));
    if (message instanceof Present present) {
      rescuing().ifPresent(open -> open.receive(present));
    }
  }

  void viewChanged() {
    founding().ifPresent(Founder::viewChanged);
  }

  void incarnationEnded(String why) {
    rescuing().ifPresent(open -> open.fail(ApiError.Code.UNAVAILABLE, why + "; try again"));
  }

  private Optional<Founder> founding() {
    return Optional.ofNullable(founder).filter(attempt -> !attempt.done());
  }

  private Optional<Rescue> rescuing() {
    return Optional.ofNullable(rescue).filter(attempt -> !attempt.done());
  }
}
