/**
 * Runs tasks' commands as isolated processes, and keeps their output.
 *
 * <p>A {@code CommandRun} takes a {@code Cell} from the {@code CellPool}. The {@code Sandbox} makes
 * cells with the best {@code Isolation} that the host has. A cell runs one lane's tasks one after
 * another. Output flows to the {@code OutputStore}.
 */
package dev.allot.node.exec;
