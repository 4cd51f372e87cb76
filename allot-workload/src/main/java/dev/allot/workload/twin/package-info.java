/**
 * The scheduler's slow twin: one central scheduler of five rules, with no delay and no faults. It
 * shows what a workload allows, so that a failure can be laid on the peers, the workload or the
 * judge. Like the peers, it learns a task's length only when the task ends.
 *
 * <ol>
 *   <li>Lanes start tasks in order of deadline, from a bounded lag ({@code TwinLane}).
 *   <li>A task that cannot be slowed is owed a start only within its lane's due ({@code TwinLine}).
 *   <li>Tasks are packed tightly and spare scarce peers, and a wide lane keeps its room ({@code
 *       TwinStarts}).
 *   <li>A wide task reserves a peer, which brief tasks backfill ({@code TwinReservations}).
 *   <li>A lane slows only lanes that stay better off than itself ({@code TwinPeer}).
 * </ol>
 *
 * <p>Where tasks opt in, it also evicts them within a budget ({@code TwinEvictions}).
 */
package dev.allot.workload.twin;
