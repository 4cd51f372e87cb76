package dev.allot.rpc;

import dev.allot.env.Notifier;
import dev.allot.routing.Router;
import dev.allot.view.Member;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Stands in for a program that this peer lacks, by asking the stable peers in turn. */
public record NoticeRelay(Router router, Supplier<RpcClient> rpc) implements Notifier {
  /** Longer than a program may take. */
  private static final long PATIENCE_MS = 40_000;

  @Override
  public boolean hasProgram() {
    return false;
  }

  @Override
  public void send(JobNotice notice, Consumer<Boolean> onSent) {
    ask(router.view().roster().stable().iterator(), notice, onSent);
  }

  private void ask(Iterator<Member> peers, JobNotice notice, Consumer<Boolean> onSent) {
    if (!peers.hasNext() || router.view().level() < 8) {
      onSent.accept(false);
      return;
    }
    rpc.get()
        .ask(
            peers.next().id(),
            id -> new CallMessage.SendNotice(id, notice),
            PATIENCE_MS,
            answer -> {
              if (answer instanceof Response.NoticeSent sent) {
                onSent.accept(sent.taken());
              } else {
                ask(peers, notice, onSent);
              }
            });
  }
}
