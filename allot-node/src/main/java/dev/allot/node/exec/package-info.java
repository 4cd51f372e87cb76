/**
 * Runs tasks' commands as isolated processes, and keeps their output.
 *
 * <p>A {@code CommandRun} takes a {@code Cell} from the {@code CellPool}. A cell is a set of
 * namespaces that the {@code Sandbox} made, and runs one lane's tasks one after another. Output
 * flows to an {@code OutputLog} on disk and an {@code OutputTail} for the result.
 */
package dev.allot.node.exec;
