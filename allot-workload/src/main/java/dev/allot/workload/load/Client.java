package dev.allot.workload.load;

import dev.allot.workload.driver.Driver;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.history.TaskLog;

/** What the parts of a run share. */
record Client(Driver driver, Clock clock, Targets targets, Calls calls, History history) {
  Workload workload() {
    return history.workload();
  }

  TaskLog tasks() {
    return history.tasks();
  }
}
