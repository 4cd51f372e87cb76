/** What a peer process tells its operator. */
package dev.allot.node.log;
