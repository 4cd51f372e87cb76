package dev.allot.gateway.pool;

import dev.allot.api.Reply;
import dev.allot.api.Upgrade;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.WholeViews;
import dev.allot.gateway.lane.ConfigEditor;
import dev.allot.gateway.lane.Precondition;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import java.util.function.Consumer;

/** Shows the peers' releases, and raises the agreed level. */
public final class UpgradeCalls {
  private final FreshViews fresh;
  private final WholeViews whole;
  private final ConfigEditor editor;

  public UpgradeCalls(FreshViews fresh, WholeViews whole, ConfigEditor editor) {
    this.fresh = fresh;
    this.whole = whole;
    this.editor = editor;
  }

  public void status(Reply<Upgrade> reply) {
    withProgress(reply, progress -> reply.ok(progress.report()));
  }

  /** With no level to raise it changes nothing, so a request may be repeated. */
  public void finish(Precondition condition, Reply<Upgrade> reply) {
    withProgress(
        reply,
        progress -> {
          if (progress.hasALevelToRaise()) {
            editor.change(
                condition.guard(this::draft),
                Reply.of(
                    _ -> whole.then(reply, view -> reply.ok(new UpgradeProgress(view).report())),
                    reply::fail));
          } else {
            reply.ok(progress.report());
          }
        });
  }

  private void draft(PoolConfig unused, Reply<Revision> revision) {
    whole.then(
        revision,
        view -> revision.ok(Revision.ofLevel(new UpgradeProgress(view).requireSpokenGoal())));
  }

  private void withProgress(Reply<?> reply, Consumer<UpgradeProgress> action) {
    fresh.then(reply, _ -> whole.then(reply, view -> action.accept(new UpgradeProgress(view))));
  }
}
