/** What every part needs of the host: folders, processes and a task's identity. */
package dev.allot.exec.host;
