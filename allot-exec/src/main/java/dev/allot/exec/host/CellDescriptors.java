package dev.allot.exec.host;

import dev.allot.exec.linux.CallList;

/** What a cell's first process keeps open. The groups of cgroup v1 follow. */
public final class CellDescriptors {
  public static final int RULES = CallList.CONNECTION + 1;
  public static final int UNIFIED = RULES + 1;

  private CellDescriptors() {}
}
