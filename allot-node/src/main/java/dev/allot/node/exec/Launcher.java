package dev.allot.node.exec;

/** All that a peer needs to run commands. It is made at once, and replaced as a whole. */
record Launcher(TaskUsers users, Sandbox sandbox, CellPool cells, ScratchWatch scratch)
    implements AutoCloseable {
  @Override
  public void close() {
    cells.close();
    sandbox.close();
  }
}
