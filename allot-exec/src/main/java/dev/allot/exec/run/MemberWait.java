package dev.allot.exec.run;

import com.google.common.base.Ticker;
import dev.allot.api.Output;
import dev.allot.env.Crew;
import dev.allot.exec.entry.EnteredCommand;
import dev.allot.exec.entry.FarRank;
import dev.allot.exec.entry.RankControl;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A first member's wait until the others have their image and files. A rank waits for those, so it
 * sends each a rank that does nothing. How that ends is of no concern: the gang's owner judges.
 */
final class MemberWait implements EnteredCommand.Listener {
  private static final long LOOK_MS = 20;
  private static final FarRank NOTHING =
      new FarRank(List.of("/bin/true"), Map.of(), true, "/no-cell", "");

  private final CountDownLatch unanswered;

  private MemberWait(int members) {
    unanswered = new CountDownLatch(members);
  }

  /** Returns false if it was told to stop first. */
  static boolean await(Crew crew, FarRank.Starter starter, Ticker clock, BooleanSupplier stopWanted)
      throws InterruptedException {
    List<Crew.Mate> others = crew.mates().subList(1, crew.mates().size());
    var wait = new MemberWait(others.size());
    List<RankControl> ranks =
        others.stream().map(mate -> starter.start(mate, NOTHING, wait, clock)).toList();
    while (!wait.unanswered.await(LOOK_MS, TimeUnit.MILLISECONDS)) {
      if (stopWanted.getAsBoolean()) {
        ranks.forEach(RankControl::abandon);
        return false;
      }
    }
    return true;
  }

  @Override
  public void began() {}

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void printed(Output.Stream stream, byte[] bytes) {}

  @Override
  public void tookInput(int bytes) {}

  @Override
  public void ended(int code, String reason) {
    unanswered.countDown();
  }
}
