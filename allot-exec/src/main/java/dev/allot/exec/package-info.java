/**
 * Runs tasks' commands.
 *
 * <p>{@code ProcessRunner} gives each {@code CommandRun} a thread and a {@code Cell}. {@code
 * CellMaker} makes cells with the best {@code Isolation} that the host has, by forking the {@code
 * Zygote}. A cell runs one lane's tasks one after another, each with one fork and one exec, which
 * {@code Spawn} and {@code Command} spell out, or by thawing a {@code ForkServer}. {@code
 * OutputStore} keeps what they print.
 */
package dev.allot.exec;
