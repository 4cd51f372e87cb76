package dev.allot.gateway.pool;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.gateway.call.MemberPoll;
import dev.allot.rpc.RpcClient;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the members that may have missed the grant of the pool's stop. They run on, and no later
 * view can say so. It asks only once, as the others soon exit, and then answer no more.
 */
final class GrantWatch {
  /** A caller that asks each second has its answer before this peer exits. */
  private static final long PATIENCE_MS = 3_000;

  private final Set<PeerId> silent = new HashSet<>();
  private final List<Consumer<Set<PeerId>>> waiting = new ArrayList<>();
  private final MemberPoll poll;
  private boolean over;

  GrantWatch(Loop loop, RpcClient rpc, View granted) {
    granted.members().forEach(member -> silent.add(member.id()));

    poll =
        new MemberPoll(
            loop,
            rpc,
            known -> known.epoch() != null && known.epoch() >= granted.epoch(),
            this::confirmedBy);
    loop.afterMs(PATIENCE_MS, this::end);
    poll.begin(granted);
  }

  void withSilent(Consumer<Set<PeerId>> action) {
    if (over) {
      action.accept(silent);
    } else {
      waiting.add(action);
    }
  }

  private void confirmedBy(PeerId member) {
    silent.remove(member);
    if (silent.isEmpty()) {
      end();
    }
  }

  private void end() {
    over = true;
    poll.end();
    waiting.forEach(this::withSilent);
    waiting.clear();
  }
}
