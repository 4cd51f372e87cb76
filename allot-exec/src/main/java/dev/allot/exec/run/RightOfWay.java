package dev.allot.exec.run;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Has just enough slowed runs step back at once for a new task to find a core. One start can take a
 * little speed from every run, and waking all their threads would hold it up. The others follow at
 * their next look. See journal/waking-few.md.
 */
public final class RightOfWay {
  private static final double ROUNDING = 1e-6;

  private final Collection<CommandRun> runs;
  private final Executor loop;
  private final AtomicBoolean due = new AtomicBoolean();

  public RightOfWay(Collection<CommandRun> runs, Executor loop) {
    this.runs = runs;
    this.loop = loop;
  }

  /** Waits for the turn's other changes of speed. */
  void speedFell() {
    if (!due.getAndSet(true)) {
      loop.execute(
          () -> {
            due.set(false);
            List<DesiredState> states = runs.stream().map(CommandRun::desired).toList();
            toWake(states, Runtime.getRuntime().availableProcessors()).forEach(DesiredState::wake);
          });
    }
  }

  /** With more slots in use than cores, a new task waits for any that computes and comes first. */
  static List<DesiredState> toWake(List<DesiredState> runs, int cores) {
    double given = 0;
    int first = 0;
    for (DesiredState run : runs) {
      given += run.givenSlots();
      first += run.slotsComingFirst();
    }
    double excess = given > cores + ROUNDING ? first : first - given;
    List<DesiredState> woken = new ArrayList<>();
    for (DesiredState run : runs) {
      if (excess > ROUNDING && run.owesAStepBack()) {
        excess -= run.slotsComingFirst();
        woken.add(run);
      }
    }
    return woken;
  }
}
