/** The operator's log, which the launcher and the rest of a peer process share. */
package dev.allot.log;
