package dev.allot.sim.swarm;

import dev.allot.testkit.Machine;
import dev.allot.view.ReplicaSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The data that faults have destroyed since the last recovery. It stays within what the promises
 * tolerate: two disks, of which one may be old, and only one in a pool of fewer than five.
 */
final class Losses {
  private final Set<Machine> harmedDisks = new HashSet<>();
  private int disksLeftToLose;
  private int disksEmptied;
  private boolean machineLost;
  private boolean folderMoved;

  private boolean oldDiskUsed;

  /** Every shard is whole on three disks again, so more may be lost. */
  void recovered(int hosts) {
    disksLeftToLose = hosts < 5 ? 1 : 2;
    disksEmptied = 0;
    harmedDisks.clear();
    machineLost = false;
    folderMoved = false;

    oldDiskUsed = false;
  }

  /** Counts one more disk as lost, or returns false if no more may be. */
  boolean tryLoseDisk() {
    if (disksLeftToLose == 0) {
      return false;
    }
    disksLeftToLose--;
    return true;
  }

  /** Returns false if a disk has been rolled back already. */
  boolean tryUseOldDisk() {
    boolean first = !oldDiskUsed;
    oldDiskUsed = true;
    return first;
  }

  void noteHarmed(Machine machine) {
    harmedDisks.add(machine);
  }

  void noteEmptied() {
    disksEmptied++;
  }

  void noteFolderMoved() {
    folderMoved = true;
  }

  void noteMachineLost() {
    machineLost = true;
  }

  /** One old disk and one empty one must heal unaided, unless the pool needs every voter. */
  boolean mayNeedOperator(int fewestVoters) {
    return machineLost() || disksEmptied > (fewestVoters > ReplicaSet.COPIES ? 1 : 0);
  }

  /** Whether each of these had its disk emptied, damaged or rolled back. */
  boolean harmedAll(List<Machine> machines) {
    return harmedDisks.containsAll(machines);
  }

  /** An empty folder that is not under the node id of the lost one cannot stand for it. */
  boolean machineLost() {
    return machineLost || (folderMoved && disksEmptied > 0);
  }
}
