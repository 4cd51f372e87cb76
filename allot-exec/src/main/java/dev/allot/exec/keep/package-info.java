/** What lets a run outlive its peer's process. See journal/tasks-outlive-their-peer.md. */
package dev.allot.exec.keep;
