package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.replication.log.OwnedLog;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import org.junit.jupiter.api.Test;

class OversizedBatchTest {
  @Test
  void aBatchThatCouldNotBeSentIsNotWrittenAndTheShardOpensAgain() {
    ReplicationRig rig = ReplicationRig.founded(4, 1);
    rig.world()
        .watch(
            new Observer() {
              @Override
              public boolean expects(RuntimeException defect) {
                return String.valueOf(defect.getMessage()).contains("too large to send");
              }
            });
    long term = rig.openedTerm(0);
    byte[] value = new byte[1 << 20];
    int rows = (int) (OwnedLog.MAX_BATCH_BYTES / value.length) + 1;

    rig.onLogs(0, writer -> writer.writeBacklog(0, rows, value));
    rig.awaitHealthy(60_000);

    assertThat(rig.openedTerm(0)).isGreaterThan(term);
    for (Machine machine : rig.machinesOf(0)) {
      assertThat(ReplicationRig.rowsOn(machine)).isLessThan(rows);
    }
  }
}
