package dev.allot.exec.run;

import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.cell.CellPool;
import dev.allot.exec.limit.ScratchWatch;
import java.util.concurrent.Executor;

/** All that a peer needs to run commands. It is made at once, and replaced as a whole. */
public record Launcher(
    TaskUsers users,
    CellMaker cellMaker,
    CellPool cells,
    ScratchWatch scratch,
    Sleepers sleepers,
    MachineEnd machineEnd,
    StuckRuns stuckRuns,
    Executor background)
    implements AutoCloseable {
  @Override
  public void close() {
    cells.close();
    cellMaker.close();
  }
}
